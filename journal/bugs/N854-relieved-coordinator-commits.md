# N854. A relieved coordinator could commit a checkpoint on nodes that were safe to stop

Found by a tester.

## How it showed

By reading the fix of [N625](N625-checkpoint-on-its-way.md), and then in a test. A coordinator is paused with a checkpoint in hand, and its job is paused, so it gets no successor. The drains of that checkpoint's holders end.
The coordinator wakes, and commits it in place of its predecessor.

## Cause

A drain took a job without a coordinator for one that can commit nothing. But only a successor's claim ended the coordinator's epoch.

## Fix

A drain that meets such a checkpoint ends the epoch itself, on condition that the job still has no coordinator. Until that has committed, the checkpoint counts as on its way.

## Test

`CoordinatorInALedger.NoCheckpointIsOnItsWayOnceItsCoordinatorHasGone`. It used to ask that the checkpoint is on its way again once the old loan is put back, which was this very fault.
It now asks for that before the loan is taken away, and that the old coordinator's write fails. Its case of a successor is `NorOnceItHasASuccessor`.

## Cost

One small write, in that case only.
