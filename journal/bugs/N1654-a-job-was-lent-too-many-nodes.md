# N1654. On nodes of unequal memory, the allocator could fail its own check

Found by the simulator, in one of 30,000 schedules on uneven nodes: "internal check `job.held() <= job.most()` failed". A real allocator would log that and lend nothing, to any job, until its inputs changed.

**Cause.** A job's share was set for the nodes that it was admitted with. If those that it got were larger, it needed fewer, and was still lent that share.

**Fix.** The share is also cut to what the job can use.

**Test.** Seed 138 of `Simulation.SchedulesOnUnevenNodesKeepEveryCapAndFinishEveryJob` fails without the fix. Before the last changes for [N1460](N1460-a-suspect-kept-a-job-from-its-turn.md) and its neighbours, seed 8350 did.

**Cost.** None.
