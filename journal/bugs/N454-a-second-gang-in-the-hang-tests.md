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

It came back on busy cores. The check's gang of three saved first, so the test hung two of its members. One node was left for a run that needs two, and that run waited while the other gang went on.
The job never stood still. The test now strikes the largest gang. A wrong guess on the way: that earlier exclusions had left too few nodes; with two forced, the job resumed in 17 s.
