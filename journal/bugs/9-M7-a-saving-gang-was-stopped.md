# 9-M7. A gang that was saving was stopped after 15 s

Found by independent tests of limits and of changes of plan, and on 96 machines. The soak had seen it as [Z103](Z103-preempted-during-a-notice.md).

## How it showed

A node got SIGTERM, and its gang began a save of 40 s, or was in a slow block. Another job was merely queued. After 16 s the gang "must stop for another job", all its unsaved work was lost, and the node exited with 3.
On 96 machines a gang lost 65 s of work to a job that a failure had struck, and that could have waited longer.

## Cause

A recalled gang was stopped by the clock alone: after 15 s, plus the time that a save was expected to take if the waiting job had not been struck. One that had finished nothing had 1 s, which was Z103.
The coordinator could not tell a gang that was saving from one that never would. The limits were tuned on saves of a second, and real ones take up to 90 s.

## Fix

[The decision](../decisions/saves-that-advance.md) has the options.

- Each member reports whether a save is under way, or whether it would try one after the block in hand. A gang that says so is not stopped, until two tries have been in vain.
- A gang that is waited for tries every place, and not only narrow ones, once its unsaved work would take longer to redo than the checkpoint to read.
- The allocator says when a struck job is out of time: 60 s after the failure, less its predicted resume and 3 s. Only then is a save that advances cut short.
- A save for a notice is never cut short. A struck job takes that gang's nodes last, and otherwise waits.
- No member is blamed for being slow at such a save, as already held for notices and drains.
- A job that has stopped for another plan no longer counts as struck.

## Tests

The four tests of `simulation/told_to_save.test.cc`, with saves of up to 90 s and blocks of up to 60 s. On real processes, `test_a_waiting_job_does_not_stop_a_gang_that_finishes_its_block_for_a_notice`.

## Cost

A waiting job waits for the whole of a block and a save, where it waited 16 s. An operation that has no stages counts as one block. A struck job that needs a slow saver's nodes resumes after up to 60 s, where it took about 30. If that save is for a notice, it can miss its 60 s.
A report has one more field. Members of format 9 leave it out, so their gangs are stopped as before, except during a notice.
