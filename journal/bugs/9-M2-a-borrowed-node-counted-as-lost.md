# 9-M2. A node that was borrowed for planning counted as lost

Found by independent tests of limits and of changes of plan.

**How it showed.** A sweep needed all six nodes. Another user submitted 8,000 tensors, whose planning needs a node to itself. After 20 s the sweep began again at step 0, with every node alive.

**Cause.** The allocator spares such a node by deciding once more as if it were drained. It put the job's reason right afterwards, but kept the offer of the smaller cluster.

**Fix.** The offer is that of the decision with all nodes. And an offer [no longer leads to any deletion](../decisions/keeping-saved-work.md).

**Test.** `Allocate.ANodeThatIsWantedForPlanningHasNotLeftTheCluster`. It costs nothing.
