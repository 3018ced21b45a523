# N1461. A job with steps of 9 s kept a short one waiting for 95 s

Seen once, for over 80 s, by an independent test of stalls, and repeated in the simulator.

**Cause.** A job runs for five times what stopping it costs. That cost was taken from the predicted time to resume, which includes the first step. So a step counted ten times, though it is useful work.

**Fix.** Only the cost that the checkpoint's size explains is multiplied. The job still gets twice its time to resume.

**Test.** `Sharing.AShortJobDoesNotWaitForTenOfAnothersLongSteps`.

**Cost.** Where a node saves less than 200 MB/s, a job can be preempted sooner than five times the true cost.
