# N1031. Jobs in a full cluster stood still for up to 114 s (partly open)

Found by [the soak](../measurements/a-soak-of-539-faults.md). All seven jobs ended as they should. The allocator's decisions in those runs were not traced, so the causes below are those of like stalls in the simulator.

| stalls | what the soak saw | cause | state |
|---|---|---|---|
| 84 s | A job of three nodes had made way for one that needed every node, of which one was bad. | Jobs that need every node tried the bad one in turns. Each took all nodes as soon as the last had failed. Or one such job crawls on with it. | The first is fixed: no job is stopped or kept waiting for a node that some job excludes. |
| 106, 114 and 82 s | Preempted jobs waited, while a node was hung or wiped and a second owner's jobs held others. | [N1460](N1460-a-suspect-kept-a-job-from-its-turn.md), [N1462](N1462-turns-that-were-not-fair.md), or else the second owner's fair share. | The first two are fixed. |
| 65 s | A job waited 19 s for its turn, and was then given a throttled node. | That is found only by trying it, and a job on trial kept it. | It is now left, if the sound nodes could hold the job. Each try still takes about 20 s. |
| 68 and 73 s | Jobs that needed all seven nodes read a checkpoint through lost packets, or broke on damaged ones. | They have no other nodes to go to. | Open. |

**A fair share has no cure.** Take seven nodes, one user's endless jobs of two and four, and another's of two. They do not all fit. Either one waits for good, or they take turns, which is promised not to happen.
So [the rule](../../docs/scheduling.md#no-job-stands-still) is for a job whose turn it is. The soak's checker knows nothing of owners, and still reports such a wait.

## Tests

`FullCluster.JobsThatNeedAHalfDeadNodeLeaveTimeToOneThatDoesNot`. `Standstill.AJobThatNeedsEveryNodeDoesNotYetGetPastABadLink` and `Standstill.AJobThatMadeWayForAnotherOwnerDoesNotYetGoOnWithinAMinute` are expected to fail.

## Cost

A job that needs a node which has just got well can wait up to 40 s for another job's exclusion of it to end, as it would for its own.
