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

## A smaller cluster

The exact plan is made for the cluster as it is then. If drains had retired nodes, or the job had been restored into a smaller cluster, that plan could be refused, and the result was `Inexact`. In format 8 such a job paused.
So the job's record now has the caps of the cluster that accepted it. After a refusal the plan is made for that cluster, if it had nodes that this one lacks. The job then pauses with the figures, like any job that needs absent nodes.
Keeping the job in need of a plan until nodes come was the other option. It could not tell a job that waits from one that no cluster of that size would hold, without planning for that size anyway.

## Test

`test_a_job_waits_for_its_exact_plan_while_too_few_nodes_live_to_make_one`, and `test_an_exact_plan_is_made_for_the_cluster_that_accepted_the_job`, in `tests/test_replanning.py`.
