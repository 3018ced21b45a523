# 9-M6. A job began again on larger nodes, any one of which could hold it

Found by an independent test of recorded faults.

**How it showed.** A sweep needed six nodes of 72 MiB. They were restarted with 512 MiB, and three of eight were drained. The job was paused for want of nodes, and then lost all its work.

**Cause.** A job's shape says how much of it a node of each size holds, but only for the sizes that there were at its acceptance. A larger node counted as one of those, and a slightly smaller one as nothing.

**Fix.** The first thing that a planner tries for a paused job is to fit its present plan to the present caps, as a restore does. Nothing but the shape changes.

**Test.** `test_a_job_keeps_its_plan_on_fewer_and_larger_nodes`.

**Cost.** None. The job still pauses for 20 s first.
