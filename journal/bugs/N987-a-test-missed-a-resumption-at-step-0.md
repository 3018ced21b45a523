# N987. A test of a hung disk missed a gang that rightly resumed at step 0

Found by a whole run of the tests, at `359009d`.

## How it showed

`test_a_hung_disk_holds_up_neither_its_gang_nor_a_submission` said that "the job is too short for this test". It did so again in one of 56 runs, whose logs were kept.

## Cause

The disk hung just after the victim had opened its checkpoint's file. The gang computed on, finished its range, and stood still at step 0 of the next. It was replaced 13 s after the fault, as usual, and its successor began at step 0, with no work lost.
But the test counted only a successor that began at a later step. So the test was wrong, and the system right.

## Fix

Step 0 counts if the struck gang itself was seen to go on to that range, and saved nothing there. In every other case a successor must still begin from a checkpoint. The limit, the workload and the timing are unchanged.

That was checked independently of the code, by replaying 14 sequences of statuses, and by repeating the case on real processes. The first form let two wrong sequences pass. With the lines that the check asked for, all 11 wrong ones fail.

## Test

That test, and the others of `tests/test_hangs.py`.

## Cost

None.
