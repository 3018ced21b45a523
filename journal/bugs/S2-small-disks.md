# S2. A job circled among small disks for ever, beside idle nodes that had room

Found by the review of `6b9627d`, independently of the code.

## How it showed

Five nodes had disks too small for a job's result, and five had ample room. The job tried the same three or four for as long as it was watched.

## Cause

Exclusions ended while the job rested, and nodes were lent in a fixed order. The allocator knew nothing of the job's need of disk.

## Fix

A job's shape has the sizes of its sum and its result. Nodes whose disks hold those are lent first, and one whose disk is too small for the work that is left is not lent at all. If no such node lives, the job says so.

A disk's size does not tell what is free on it. So the job's suspects are lent last, the latest to fail last of all, and a job that rests forgets none. It thus tries every node before it tries one again.

## Test

`Standstill.AJobGoesStraightToTheFewDisksThatHoldItsResult`, `…TriesEveryDiskBeforeItTriesOneAgain`, `…WhoseOnlyLargeDiskIsAwaySaysSo`, and `Simulation.SchedulesWithSmallDisksAndLongOperationsFinishEveryJob`. Both cases that first showed it end within 5 s.

## Cost

`JobShape` and `Demand` have new fields. Where large disks are nearly full, but not marked so, a job still finds the one with room by trying, at up to 20 s for each.
