# 9-M3. A sliced job threw its committed slices away when its cluster shrank

Found by an independent test of changes of plan.

**How it showed.** A job needed eight of ten nodes, and had committed two of four slices. Three nodes were lost, or drained and called safe to stop. The job began again, and clients saw two of six slices done. Sweeps, environments and samples did the same.

**Cause.** That was the design: a job that no other layout could serve began again on a timer.

**Fix.** The job [keeps its old plan with all its work](../decisions/keeping-saved-work.md), and runs a fresh one beside it. It goes back if the nodes return, and drops the old work only once that is overtaken. The decision has the cost.

**Tests.** In the simulator, `FollowingTheCluster.OneThatNeedsAFreshPlanKeepsItsWorkUntilThatIsOvertakenAndEnds`, `AndGoesBackToThatWorkIfTheNodesReturn` and `AClusterThatShrinksAndGrowsUnderFaultsCostsNoSavedWork`. `WorkThatIsDeletedBeforeItIsOvertakenIsCaught` tests the checker.
On real nodes, `test_a_sliced_job_keeps_its_slices_through_a_drain_and_a_backup_and_goes_back_to_them`.
