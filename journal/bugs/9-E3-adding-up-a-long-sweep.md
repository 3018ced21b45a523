# E3. Adding up a long sweep passed the cap

**Fixed.** An independent test of limits found it in format 9.

A sweep of 60,000 readings had a bound of 63 MiB. The node that added it up had a cap of 80 MiB, and reached 107 MiB.

## Cause

The bound covered the runs, but not the adding up. That holds for each output a summary of two or three runs, the evidence and the verdict: 750 bytes for each reading, beyond the bound.

## Fix

A plan's bound is now at least what the adding up needs: the plan, and 1,280 bytes for each reading or environment. That job's bound is 137 MiB, so only a node with that room gets it.

The adding up has no pool, so the bound is the larger of the two needs. Their sum would have taken 14 MiB from each member for a quench of 11,000 readings.
Judging the outputs in batches would save the memory, but the plan itself takes nearly 1 KB for each reading, so it could at best halve the need.

Test: `test_the_node_that_adds_up_many_readings_stays_within_the_plans_bound`.

## Cost

A job with very many outputs and small tensors needs nodes up to twice as large. Other bounds are unchanged.
