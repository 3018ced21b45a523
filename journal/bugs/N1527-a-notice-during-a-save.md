# N1527. A gang that got notice during a save stopped on that save

Found by the soak, with seed 100021. SIGTERM came 3.2 s into a save, and the gang redid 3 s of work, with its grace unused.

## Cause

`Coordinator::note_capture` let a gang with a leaving member retire on any checkpoint, even one that began before the notice.
So did a gang that was recalled for any other reason, unless that save had been unusually slow. A notice to its coordinator or to the voters does that.

## Fix

A gang retires only on a checkpoint that holds the work which it had reported when it was told to, or at its first member's notice.
The save that was under way is committed all the same, in case the grace ends during the next.

## Test

`ASlowSave.ThatLacksWorkFromBefore…`, and `tests/faults/test_notice_during_a_save.py`. The soak's `notice_costs_no_work` no longer accepts the save that was under way.

## Cost

Such a gang stops one save later, also for a job that preempts it, within the same limits as before.
A grace that is too short for both saves now ends with exit code 3, and the node's shards of the first have then not moved.
The default grace now [follows the saves](Y4-blamed-during-a-notice.md), so that takes a `grace-seconds` which is set too low.

## What failed

Pausing a holder did not draw a save out reliably, so the test slows the member's link.
