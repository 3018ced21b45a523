# 9-Q2. Adding nodes paused one of two running jobs

Found by an independent test of limits.

**How it showed.** Two jobs ran side by side on eight nodes, and 16 more came. Each was laid out for all 24, and its need rose from 3 to 18. So one stood still for the other's life. `steps_done` also jumped from 279 to 2,723.

**Cause.** A layout is free to need any part of the cluster that it is made for. And when the new one had fewer steps, the difference was counted as done, so that the total would not fall.

**Fix.** A layout for more nodes may use them all, but must fit the nodes that the job was planned for, and an equal share of the cluster among the unfinished jobs. Its steps count [in proportion](../decisions/keeping-saved-work.md#what-clients-count).

**Tests.** `GoingOnTest.ALayoutForMoreNodesStillFitsThoseThatItMustKeepWithin`, and the totals in the simulator's `FollowingTheCluster`.

A later test added eleven hosts that could not reach each other. The job's need rose from five to eight, and it computed no more. Its need can no longer rise so, but that scene was not run again. Offers still count every node that has a lease.

**Cost.** A job whose steps run in parts keeps them on the larger cluster, and so gains less than a fresh plan would. A fresh plan for a cluster that has shrunk may still need all of it.
