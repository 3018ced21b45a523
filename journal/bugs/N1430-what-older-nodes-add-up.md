# N1430. A result that an older node adds up keeps that release's faults

**Open, and without a cure where older nodes do all the work.** Found in a cluster of three upgraded nodes and five of format 7. An unchecked mirrored norm was ended by an older node, off by 4e16 ([A11](A11-mirror-let-rounding-grow.md)).

## Cause

No upgraded node sees such a job before it is done. Its plan and its leaves are then deleted, and nothing in its record says that it used the mirror. It is like a result from before the upgrade, which must not change.

## Attempts

- An upgraded member fails a job with the fault of [A1](A1-imaginary-weights-in-the-mirror.md), and an unchecked mirrored one in a mixed gang under an older coordinator.
- An upgraded coordinator adds up on its own node while the cluster may have older ones. It cannot if that node is no longer lent to the job.
- Excluding older nodes until the job is lent an upgraded one was not built. It would count against their health, for every job of the upgrade.

Of 25 jobs in mixed and rolling clusters, that one was wrong. Six failed with their reason, and the others were right.
In an independent test's slower roll, three jobs under older coordinators were wrong. An upgraded one ended a checked mirrored norm as inexact, probably on an older node's word. It cannot see the plan, so to repeat such sums would repeat every truly inexact job too.

## Test

`OlderNodes.BesideThemTheCoordinatorsOwnNodeAddsUp`. What is left has none, since it needs the older program.
