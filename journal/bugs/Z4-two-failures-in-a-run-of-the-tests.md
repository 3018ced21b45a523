# Z4: two fault tests failed in one run of four

Both failed at 90d25bb0, on a machine that ran only the tests.

**A job waited 69 s for disk,** which is now [Z5](Z5-queued-behind-a-job-that-is-held-up.md). In `test_every_promise_is_kept[too_little_disk]`, with all seven stores filled, a job stayed `queued`. Its partial sums might take all the free room, which was kept for a job ahead of it that was itself held up (`allocator/sum_shares.cc`).
The checker counts that as a standstill. No answer was wrong. Whether a5aaf695 does the same was not tried. Each job now also stores its upload, which leaves less room. The test is unchanged.

**A job never reported a failed try at planning** (a fault of the test). `test_a_job_that_needs_a_plan_outlives_its_coordinator_two_holders_and_its_cluster` holds a brief job still, takes a backup, hides the copies of the job's upload, and waits for that report.
On a loaded host it failed in 2 of 44 runs. Its first half alone failed in 1 of 32, with logs: the job had its second plan before the copies were hidden, and was done soon after.

- One of the job's three runs slipped through the hold. The other two then lagged, and were duplicated on idle nodes within 1.3 s. The hold looked for new threads only while it waited, and so not during the backup.
- A thread that is held inside `malloc` stops its whole node. One backup waited 15 s for such a node, which explains the run that seemed to hang.

The first guess, a copy that repair made during the backup, was wrong. The test now keeps up the hold during the backup, and submits the job again unless its runs were still unfinished when the copies were hidden.

The states were read for a standstill all the same, and three weaknesses were mended:

- A job that waited long in the queue of submissions, or for a planner's answer, did not say so. It now does after 15 s.
- The coordinator asked for the plan on the thread that also looks for absent holders, which stood still meanwhile. And it asked nothing, and said nothing, while its node had no lease.
- A paused job had no coordinator after a restore, and so none to ask for a plan. One that [follows its cluster](../decisions/following-the-cluster.md) now gets one.

`FollowingTheCluster.AJobThatNeedsAPlanGetsOneOrSaysWhyNot` has the rule, and the schedules with changes of plan show that the plan comes.
