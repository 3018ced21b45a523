# An order with corners needed more nodes

**Fixed, by reverting the corners.** An independent test of the new plans found it before any release. No number was wrong.

It showed in two ways:

- A real norm of 13 x 14 ran on 10 hosts of 256 MiB, of which three left. Its order needed 8 nodes where the plain sweep needs 6, so it began again under a fresh plan.
- A real norm of 13 x 20 on 6 such nodes lost its mirror, and took 1.27 TFlop in place of 0.80.

## Cause

The order with [corners](../decisions/plans-for-slow-links.md) was chosen by its work alone, before any layout. A new layout of a running job keeps its passes, and a first layout had only that one order to try.
A plan's path also did not say that it had corners. So whoever planned again from it, for nodes to spare or for the disks, would have taken each corner piece by piece.

## Fix

We first meant to use corners only where they are no wider. But they never were wider. In six jobs, the widest tensor and the largest two in a row were just those of the plain sweep. Only the largest operand grew, from under 3,100 elements to about 70,000.
So only a layout can tell, and we did not find which of its parts takes the memory. On 24 nodes, the plans asked for:

| real norm | node | fewest nodes, plain | with corners |
|---|---|---|---|
| 13 x 20 | 256 MiB | 7 | 7 |
| 13 x 40 | 256 MiB | 7 | 8 |
| 13 x 40 | 512 MiB | 3 | 4 |
| 15 x 24 | 4 GiB | 6 | 8 |
| 15 x 20, two sites open | 4 GiB | 6 | 8 |

The first is the job that does not fit 6 nodes with corners. A test by layouts would thus have rejected them in all five, after planning each job twice.

Tests, in `tests/test_plans_for_slow_links.py`: `test_a_cluster_that_just_holds_the_plain_sweep_gets_the_mirror` and `test_a_roomy_cluster_gets_an_order_that_still_fits_once_it_has_shrunk`. The test of the corners' own gain went with them.

## Cost

Two jobs of the large heavy night send a quarter more than with corners, and that night 4% more.
