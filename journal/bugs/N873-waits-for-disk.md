# N873. Jobs wait for disk beside idle nodes

Found independently of the code.

## How it showed

In [the check of the promises](../measurements/promises-checked-again.md), under (p), 40 users submitted at once to nodes with small disks. Twenty jobs with results of 2 MB waited over 60 s for disk, beside idle nodes. Each had a share of 6 to 7% of the free room. P28 promises a start within 60 s.

## Cause

Since [S1](S1-deadlock-on-sums.md), a job begins only if its sums fit beside those of all that have begun. Half of the room that the largest leaves is kept for results and checkpoints, so eight such jobs run at once.

## What failed

Keeping less room free was tried, and undone. With `kRoomBesideSums` at 0.8 or 1 in place of 0.5, the test below is met, and the allocator's other tests pass.
Eight real nodes with disks of 64 MiB were then given 90 jobs, all accepted before the first began. Each had a result of 1 MiB, which nobody deleted, and a share of 16%.

| `kRoomBesideSums` | most jobs begun at once | outcome |
|---|---|---|
| 0.5, as it is | 4 | All 90 were done in 216 s. |
| 1 | 7 | 54 were done in 61 s, and then none for 140 s, when the run was ended. Seven stayed paused on full disks, and 29 queued behind them. |

So S1's deadlock came back. A share is of the room that was free at acceptance, and the results that come afterwards use that room up. Even at 0.5, up to three jobs were paused for a while, so there is little to spare.
A run with 0.8 was ended before the disks had filled, since the host was overloaded, and showed nothing.

No setting would have let all of the check's twenty jobs in, since their shares add up to about 130%. To let more in safely, the allocator would have to know what is free now, and what results and checkpoints will take.
That needs new records, and an error there brings back S1's deadlock, which is worse than a wait.

## Fix

It needed no record. Acceptance already takes one disk to stand for all, and the allocator now does so with its own. A job that the rule of half would hold back begins if all shares, and all queued jobs' checkpoints, fit in what is free now.
A share is of a smaller room than the whole disk, and sums that are already written count twice, so both errors are on the safe side. The allocator's node seldom makes files, so its use counts one and a half times.
Jobs whose shares add up to more than the disks still wait, as they must.
On eight real nodes with such disks, 90 jobs all ended rightly, with shares of 9 to 13% and of 31 to 43%. At most six and two were seen at once, so that shows no gain: the early results had taken the room.

## Test

`Allocate.NoJobWaitsForDiskBesideIdleNodesWhileAllSumsWouldFit`, with disks that results have filled and that they have not.
