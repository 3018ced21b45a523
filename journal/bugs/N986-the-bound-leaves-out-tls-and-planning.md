# N986. A node's measured peak can pass a plan's bound, with TLS or while it plans (open)

Found by a tester, with the independent check.

## How it showed

On clusters with TLS, 15 to 37% of the jobs had a `stats.peak_node_bytes` above their `min_nodes_peak_bytes`, by up to 8 MiB. No node passed its cap. It did not show in one run without TLS, nor in one with no other submissions.

## Cause

The measure is the whole process's. The bound leaves out the planning reserve, which also pays for TLS, as [the planner's page](../../docs/planner.md) says. P38 has no such exception. This probably explains an earlier sighting of 1.3 MB.

## Why it is open

A bound that held always would have to include the whole reserve, and the tests of the engine's memory would then miss a leak of that size. Not to plan on a node that computes would turn users away from a busy cluster.
So nothing was changed. The documents have had the exception since before `6b9627d`, and the cap holds.

## Test

`test_a_member_that_plans_another_job_stays_within_its_own_jobs_bound` is expected to fail: the node reaches 34 MiB, against a bound of 19.
