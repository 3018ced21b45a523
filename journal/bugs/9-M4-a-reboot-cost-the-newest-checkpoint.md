# 9-M4. A reboot of 45 s cost a job its newest checkpoint

Found by an independent test of changes of plan.

**How it showed.** A rack rebooted. After 20 s a lattice stepped back to its last narrow checkpoint, and deleted the newest, which the other nodes could still read.
A chain of products lost its checkpoint too, when it had grown onto seven lent nodes and these were drained.

**Cause.** A checkpoint that the new layout could not take over was deleted with the change of plan. And a layout for more nodes was free to need them.

**Fix.** Only the narrow checkpoint passes to the new layout. The old plan [is kept](../decisions/keeping-saved-work.md) with the newest, and the job goes back to it when the rack returns.
A layout for more nodes must still fit those that the job had ([Q2](9-Q2-growth-stopped-another-job.md)).

**Tests.** `PassingOn.AJobThatStepsBackKeepsItsNewestCheckpointWithItsOldPlan`, and those of [M3](9-M3-a-sliced-job-dropped-its-slices.md).

**Cost.** The wide checkpoint stays on the disks until it is overtaken.
