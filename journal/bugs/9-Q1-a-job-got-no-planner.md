# 9-Q1. A job that needed a plan did not get one

Found by independent tests of limits, of recorded faults and of the operator's tools.

| how it showed | cause | fix |
|---|---|---|
| It waited behind its owner's submissions, beside idle planners. | Its ticket was one more of that user's. | A job that has begun goes first, and no limit on its user holds for it. |
| Twelve users' large submissions kept it paused for minutes. | A job got time to run between two borrowed nodes only if it had got its nodes back, and the loans overlapped. | It takes them back after 50 s, and keeps them for at least 10 s. A search that is cut off so gets half the time in its next turn. |
| It asked only its coordinator's node, whose disk was full. | The holder of an upload may plan with a full disk, and its own failure was final. | A job has no upload, so another node plans. A node's own failure passes the ticket on too. |
| One dead node of five stopped it. | It needed five live nodes, as a new job does. | Three, for the copies of its new files. |
| It never asked again if the total memory was the same. | Only that was remembered. | The number of nodes is too, and it asks again in any case, ever more rarely. |

**Tests.** `Submissions.AJobThatHasBegunGoesBeforeItsOwnersSubmissionsAndAvoidsAFullDisk`, `Allocate.NodesThatAreWantedForPlanningNeverHoldAJobThatHasBegunForAMinute`, `test_a_job_gets_its_exact_plan_with_only_three_nodes_alive` and `FollowingTheCluster.OneThatNoPlanFitsAsksEverMoreRarelySaysWhyAndKeepsItsWorkForTheNodesReturn`.

**Cost.** In a cluster that one job fills, a large submission may lose up to 50 s of planning, and get a shorter search. One that takes over 50 s without any search waits until a node is free.
