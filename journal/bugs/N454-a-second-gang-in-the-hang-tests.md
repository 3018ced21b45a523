# N454. The tests of hangs failed when a job's check ran in a second gang

Found by a developer.

## How it showed

`gang_with_a_checkpoint` raised in two runs of nine, on a busy host.

## Cause

It demanded exactly one gang. But the nodes that are left over may rightly run the job's check.

## Fix

It takes the first gang that has a checkpoint.

Checked independently of the code: that alone was weaker, since the other gang could have passed for the one that resumed. So `assert_resumes_without` now leaves out the ranges of the gangs that the fault spared. The 60 s are as they were.

## Test

`tests/test_hangs.py`.

## Cost

None.
