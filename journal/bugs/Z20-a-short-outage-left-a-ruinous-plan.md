# Z20. A short outage left a job with a ruinous plan

A job that no longer fitted its cluster, and could not keep its work, took whatever plan fitted the nodes that were left, and kept it when the others returned.
Its wait counted only the work that it would lose. So one that had just begun gave up its plan after 20 s, where format 8 would have waited.

Just below the size that holds a lattice's boundary, plans fall off a cliff. These are for nodes of 40 MiB:

| network | flops on 9 nodes | on 8 | on 6 | on 5 |
|---|---|---|---|---|
| a strip of 11 x 16 | 1.8e11 | 3.9e13 | 1.7e14 | 3.6e13 |
| the small `overlap-d2` | 2.2e11 | 2.3e11 | 2.1e14 | 5.9e13 |

On a real cluster the strip went from 702 steps to 718,848.

## Fix

The planner refuses a fresh plan that is over ten times the work of the old one, unless the live nodes would do it in a minute. The job stays paused with its work, gives the factor, and says how to run it anyway.

| option | why not |
|---|---|
| Wait as long as the extra work would take, and then begin. | It would extend the rule that a job loses at most twice what it must. But the coordinator would have to store the refused plan's cost and ask again. It was not built. |
| Begin again once more when the nodes return. | The job has lost its first checkpoints by then, and can flap. |
| Compare flops. | A job's record has only predicted times, so the old plan would have to be fetched and decoded. Times also count exchanges, but follow the nodes' speed: on nodes ten times slower, a job that must begin again stays paused. |

## Test

`test_a_job_waits_for_its_cluster_if_a_plan_for_what_is_left_is_ruinous`, which failed before.
