# Z21. A job began again just as its nodes returned

Seen in a real cluster's log. A job had been paused for 90 s on 6 nodes of 12, for which no plan fitted. When the others were started, it asked for a plan for 7 nodes at once, 0.7 s before it had enough for its own.
There the request was withdrawn in time. In the simulator, with a node returning every few seconds, the first seed changed its plan. A job that cannot keep its work then loses all of it, however long it has run.

## Cause

A change of the cluster lets a job ask again, and its wait was long over. Only a running job waited for the last of the new nodes.

## Fix

A paused job too asks for nothing until no node has come for 10 s. Starting its whole wait afresh was the other way, but then one node that restarts every hour would keep a long job paused for good.

## A false reason beside it

For a moment before and after a change of plan, the status said "one after another has failed it", with no fault at all. The allocator knew only one cause for which a job rests. It now says so only of a job that some node has failed.

## Tests

`FollowingTheCluster.NodesThatReturnOneByOneAfterALongPauseFindTheJobsWorkKept` and `AJobWhoseClusterTriplesTakesAllOfItAndLosesNoStep`. Both failed before.
