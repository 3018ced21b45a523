# N962. A gang that died with its coordinator can stay listed for over 20 s

Found by a night under faults on 512 nodes, at `b014aac` with seed 8008.

## How it showed

`broken_gangs_are_not_listed` failed for one of 131 jobs. Every struck job resumed within 23 s, and no answer was wrong.

## Cause

The status leaves a gang out once its coordinator has given it up, or the allocator has taken a member out of the job's loan. A coordinator usually runs on a member, and if that is the one that dies, only the allocator is left.
If the node has paused or vanished, so that no closed port gives it away, the allocator waits for its lease to end, which takes up to 10 s. If its own node falls silent meanwhile, its successor waits for a second lease. And whenever etcd elects a leader, every lease starts afresh.
So two failures up to 10 s apart can add up to over 20 s. The simulator shows that. That it is what happened in that night is likely, but not shown. Reading found no other way for a dead node to stay in a loan.

## Fix

The status could read the coordinator's lease itself. But it learns the node's name from its one read of the ledger, so that would take a second read for every status, and those are already much of the ledger's load.
Nor would it help after an election, when nothing in the ledger tells a dead node from a live one. Shorter leases would take busy nodes for dead.

So the claim now puts a key of the job under its node's lease, and the status has that key in its one read. It shows only gangs that were listed after it. Putting the list itself under the lease was rejected:
a drain takes a missing list to mean that no checkpoint is on its way. An election of etcd's leader still restarts the lease, as it does every other.

## Test

`Standstill.AGangThatDiedWithItsCoordinatorIsSoonUnlistedThoughTheAllocatorDiesNext`.
