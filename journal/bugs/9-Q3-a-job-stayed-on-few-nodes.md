# 9-Q3. A job stayed on few nodes for life

Found by independent tests of limits, of checkpoints and of changes of plan.

| how it showed | cause | fix |
|---|---|---|
| A job in parts stopped for new nodes in the middle of a stretch, was refused, and never asked again. | The refusal was held against the cluster's size. | The refusal is `NotNow`, and the job stops again after twice the wait. From its second stop on, it takes a layout that must make work again, if that still ends much sooner. |
| A lattice that was swept from both ends stopped with 67% saved, and went on from 50%. | A checkpoint was taken over if half of its work could be, and the rest was not priced. | The same rule. At a first stop at most 5% of a run is made again. |
| After a reboot of three nodes a job stayed on 7 of 12. | It was laid out for nine, less two to spare, and growth was measured against the nine. | It is measured against the seven. |
| A proved job lost its proof to a new layout, and became slower. | The layout was priced before the proof was tried, and as one run. | A layout that will need a check is priced with that run. |

**Tests.** `Allocate.AJobThatLeftNodesToSpareIsOfferedTheClusterThatHasReturned`. `Growth.*` in `node/accept/following.test.cc` has the other rules.

**Still open.** A job with slices, environments, readings or samples that was accepted during an outage keeps its plan for the few nodes. It could begin a fresh plan beside that, as it does when nodes leave. The expected failure is `FollowingTheCluster.OneThatNeedsAFreshPlanToUseTheNodesThatReturnDoesNotAskForItYet`.

**Cost.** A job whose checkpoints always lie badly stops once for each doubling of its age.
