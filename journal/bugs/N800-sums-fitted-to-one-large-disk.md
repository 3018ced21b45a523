# N800. With one disk larger than the rest, a job filled the others and never ended

Found by a tester.

## How it showed

Four disks of 64 MiB and one of 1 GiB. A job with a result of 4 MiB stopped at 79% with the small disks full, and later jobs waited behind it. With five small disks it ended.
A result of 69 MiB was accepted and computed, and storing it was then tried without end.

## Cause

`fit_sums` asked only about the largest disk. It gave that disk all the copies that the others had no room for, though a disk takes one copy of a file. Nor did it count the result's three copies.

## Fix

The third largest disk must hold the result beside its sums, wherever their copies happen to go. At worst each smaller disk gets just so many that it cannot take the result, and the two largest get none.
If fewer ranges do not achieve that, the job is refused with the figures. A job's share of the disks is also measured against the third largest.

## Test

`SumRoom.TheSumsAndResultOfAnAcceptedJobFitDisksOfAnySizes` places copies at random on 2,000 sets of disks. Also `SumRoom.AResultThatFitsOnlyTwoDisksIsRefused` and `SumRoom.OneLargeDiskDoesNotMakeAJobsShareSmall`.

## Cost

On uneven disks a job may get fewer ranges. One that would fit only if its copies fell luckily is refused.

## What failed

Only on paper: counting how many copies the disks could take, at one of each sum. The store picks disks at random, so the small ones are full before a large one has had a copy of each.
