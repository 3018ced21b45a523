# N986. A node's measured peak can pass a plan's bound, with TLS or while it plans (open for planning)

Found by a tester, with the independent check.

## How it showed

On clusters with TLS, 15 to 37% of the jobs had a `stats.peak_node_bytes` above their `min_nodes_peak_bytes`, by up to 8 MiB. No node passed its cap. It did not show in one run without TLS, nor in one with no other submissions.

## Cause

The measure is the whole process's. The bound leaves out the planning reserve, which also pays for TLS, as [the planner's page](../../docs/planner.md) says. P38 has no such exception. This probably explains an earlier sighting of 1.3 MB.

## Fix, for TLS

On a cluster with TLS, both of a job's bounds include what its largest node sets aside for sessions: 5 to 21 MiB. Plans and caps are as they were.

## Why it is open for planning

Planning a large network borrows what the node's gang leaves free, up to the cap. So the only figure that always holds is the cap itself.

We tried lending nothing beside a gang, with which the bound plus the reserve would hold. Five nodes of 256 MiB ran a job of 19 MiB, while three networks of 8,000 tensors were submitted. One run each, on busy cores:

| | all three accepted after | the running job |
|---|---|---|
| planning borrows | 16 s | kept its gang |
| it does not | 42 s | was stopped and regrouped, to free a node |

That was undone. It stops jobs and delays users beside 200 MiB of free memory, and the cap holds either way.

## Test

`test_a_jobs_bounds_include_what_tls_may_hold`. `test_a_member_that_plans_another_job_stays_within_its_own_jobs_bound` is expected to fail: the node reaches 34 MiB, against a bound of 19.

## Cost

With TLS, a job's bounds are higher than those of `harrow plan`, which knows of no TLS.
