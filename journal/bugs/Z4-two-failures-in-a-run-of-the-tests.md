# Z4: two fault tests failed in one run of four

Both failed at 90d25bb0, on a machine that ran only the tests. Neither cause is known.

**A job waited 69 s for disk,** which is now [Z5](Z5-queued-behind-a-job-that-is-held-up.md). In `test_every_promise_is_kept[too_little_disk]`, with all seven stores filled, a job stayed `queued`. Its partial sums might take all the free room, which was kept for a job ahead of it that was itself held up (`allocator/sum_shares.cc`).
The checker counts that as a standstill. No answer was wrong. Whether a5aaf695 does the same was not tried. Each job now also stores its upload, which leaves less room. The test is unchanged.

**A job never reported a failed try at planning.** `test_a_job_that_needs_a_plan_outlives_its_coordinator_two_holders_and_its_cluster` hides the copies of a job's upload, and waited 180 s in vain for that report. The logs were not kept.
The test listed the copies before its backup, so a copy made meanwhile would have stayed in sight, and the job would have been planned. It now lists them afterwards. That is a guess: a standstill of the job is not excluded.

Of 28 further runs of that test, 27 passed, 7 of them in its old form. In the other, the status named no coordinator at the moment when the test asked, so the test now waits for one.
In one run of the whole file, one of its two tests had not ended after 60 s, where each takes about 25. So something intermittent remains.
