# N801. A job's sums were fitted to the disks of dead nodes

Found by a tester.

## How it showed

Two of seven nodes were dead. A job with a result of 5.7 MiB computed everything on disks of 64 MiB, and then no live disk had room to add up its sums.

## Cause

A refusal is final, so it counts every known disk. The same disks were used to choose the ranges, which are fixed for life. Nor was anything left for nodes that die later.

## Fix

The ranges are chosen for the live disks without the two largest. If no length fits those, the job gets the one that comes closest. Absent disks only decide whether it is refused, and how many further runs it has if it must wait for them anyway.
A job that loses more than it allowed for pauses with its figures, and goes on when there is room. For the jobs behind it, see [N802](N802-stranded-job-keeps-the-disks.md).

## Test

`SumRoom.RangesAreChosenForTheDisksThatTwoMoreFailuresLeave`, and `test_a_jobs_sums_are_not_fitted_to_the_disks_of_dead_nodes`.

## Cost

On a small cluster, a job whose sums nearly fill the disks may get half as many ranges, and so fewer gangs. The runs that a doubt can add beyond the first two are fitted to the live disks with nothing to spare.
