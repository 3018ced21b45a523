# N873. Jobs wait for disk beside idle nodes (open)

Found by a tester.

## How it showed

In [the check of the promises](promises-checked-again.md), under (p), 40 users submitted at once to nodes with small disks. Twenty jobs with results of 2 MB waited over 60 s for disk, beside idle nodes. Each had a share of 6 to 7% of the free room. P28 promises a start within 60 s.

## Cause

Since [S1](bug-S1-deadlock-on-sums.md), a job begins only if its sums fit beside those of all that have begun. Half of the room that the largest leaves is kept for results and checkpoints, so eight such jobs run at once.

## Why it is open

No fix has been tried. Some jobs must wait once their sums do not fit. To let more in, the allocator would have to know what results and checkpoints will take, and an error there brings back S1's deadlock, which is worse than a wait.

## Test

`Allocate.NoJobWaitsForDiskBesideIdleNodesWhileAllSumsWouldFit`, which is expected to fail.
