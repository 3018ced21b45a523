# Z1. One dead node of five made a job's result `Inexact`

Found by reading the change of plan, checked independently of the code, and then reproduced. It was never released.

## How it showed

A job in doubt waited for its exact plan on a cluster of five, and one node was killed. The job ended as `done`, with the doubtful result of its first plan. With five nodes it gets the exact one.
A job with an outdated plan of format 6 or 7 would have failed in the same state, for example while an upgraded cluster was starting.

## Cause

A planner takes every refusal as final. But the census refuses when fewer than five nodes live, which says nothing about the job. That suits a client, who can submit again.

## Fix

The census is told whether its job is new or accepted. For an accepted job too few nodes are a passing failure, so the job stays paused, says why, and asks again.

Every other refusal on that way was read. A plan that does not fit the live nodes is made for all known ones, a full disk is a passing failure, and the limit on planning counts processor time.
A wrong guess: nodes that have stopped after a notice seemed to count as retired, and so to shrink the known cluster. The census already counts them as absent.

## What is left

The exact plan is made for the cluster as it is then. If drains have retired nodes, or the job was restored into a smaller cluster, that plan may be refused, and the result is `Inexact`. In format 8 such a job paused.

## Test

`test_a_job_waits_for_its_exact_plan_while_too_few_nodes_live_to_make_one`, in `tests/test_replanning.py`.
