# 9-M5. A refusal with a passing cause was final

Found by independent tests of recorded faults, of checkpoints and of changes of plan.

| how it showed | cause | fix |
|---|---|---|
| One node was away when a job needed wide numbers, and it ended as `Inexact`. | The known nodes were tried only if nothing fitted the live ones. A plan that fitted with ruinous slices was refused later, for its flops. | Any refusal is tried again for all known nodes, and for the cluster that accepted the job, as if they all lived. |
| A planner that was held up made a job begin from its leaves. | The search for a layout in parts ended by the clock, with "does not fit". | That search is bounded by its number of layouts. The clock only makes it settle for a slower one. A fresh search that got under a tenth of a core refuses nothing for good. |
| A job whose bound was over half of its tolerance began again. | Two layouts' bounds add up, and the layout was refused. So was one whose audits did not fit. | The bound or the audits are given up, and a check takes their place. |
| By reading: the quarantine, a limit on processor time and a failed assertion ended the need. | All were `Refused`, or were caught beside it. | The first two are `NotNow`, which `refusing_plan` asserts that it never gets. A `Bug` is no longer caught. The job stays paused with the reason, and asks again after up to 30 s. |

A refusal for a cluster that has shrunk is never final now. The job asks again when the nodes' number or memory changes, and otherwise ever more rarely.

**Tests.** `AnyCluster.*` in `node/accept/following.test.cc`, `NeedOfAPlan.IsNeverEndedByACauseThatMayPass`, `GoingOnTest.ABoundThatTwoProgramsWouldExceedGivesWayToACheck` and `GoingOnTest.ALayoutInPartsIsFoundHoweverLateItIs`.

**Cost.** A job whose wide plan needs absent nodes waits for them, where it ended as `Inexact`. A final refusal takes up to three searches if nodes are away.
A submission that crashes its planner is tried again when its quarantine ends, so it can crash one node an hour until it is cancelled.
