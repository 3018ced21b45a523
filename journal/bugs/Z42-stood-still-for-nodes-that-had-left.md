# Z42. A job stood still for new nodes that had left

Seen once, on a real cluster ([the review](../measurements/review-of-both-proofs-as-defaults.md)). A job had stopped to take 18 nodes, of which 2 then left. It computed nothing for the whole 120 s of `kLongestStopToGrow`, though 60 s are promised.

## Cause

A request for a plan names a cluster, and the planner fails while less than that is alive. After a failed try the coordinator renews the request from the allocator's offer.
But only a job that runs is offered a larger cluster, and this one had stopped. So every try named the 18 nodes.

The simulator's planners never failed in that way, so it could not show this. They now do.

## Fix

A job that has stopped for more nodes makes one try. If that fails, for whatever cause, it goes on at once under its old plan. It then gets offers again, and after the usual doubled wait it may stop for the nodes that are left.
A try is more than one planner: the waiting room has by then asked up to three.

| other designs | why not |
|---|---|
| Offer the cluster to a job that has stopped. | It cures only this cause of a failed try. |
| Let the planner lay out for the nodes that are left. | The same. And a refusal would be held against the larger cluster, which the job would then not take if it returned. |
| A shorter `kLongestStopToGrow`. | The job would still wait for a plan that cannot come, and a busy queue of submissions needs the time. |

`kLongestStopToGrow` still ends a wait for a planner that neither answers nor fails, as behind a long queue of submissions.

## Test

`FollowingTheCluster.AJobThatStopsForNodesWhichThenLeaveComputesAgainWithinAMinute`, in the simulator. It failed before.

Once on a real cluster of 18, two new nodes were stopped while the job saved. It went back to its old plan 0.6 s after it had asked, and took the other 16 nodes a minute later.
