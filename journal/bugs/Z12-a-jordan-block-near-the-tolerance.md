# Z12. A long Jordan block passes with an error above the tolerance

**Fixed,** before any release. The table is from before.

The row is v (1 + c N), where N shifts n states. Its only eigenvalue is v.

| n | c | tolerance | wrong and passed | error | estimate |
|---|---|---|---|---|---|
| 8 | 1e-9 | 1e-10 | 5 of 20 | 1.3e-10 | 9e-11 |
| 16 | 6e-10 | 1e-10 | 5 of 20 | 2.1e-10 | 9.5e-11 |
| 30 | 4e-10 | 1e-10 | 17 of 20 | 2.4e-10 | 8e-11 |
| 200 | 1.5e-10 | 1e-10 | 20 of 20 | 1.4e-10 | 5e-11 |
| 200 | 5e-10 | 1e-10 | 8 of 10 | 4.7e-10 | 9e-11 |
| 200 | 1.5e-10 | 1e-11 | 2 of 10 | 1.4e-10 | 9e-12 |
| 10 | about 1 | 1e-2 | 1 of 2 | 1.5e-2 | 1e-2 |

Blocks of 2 and 4 states never passed wrongly. The longer the block, the further the estimate can be below the error.

## Cause

Roundings spread the eigenvalue over a circle, whose radius is their nth root, and so is nearly the same in every run. Each run gives the point of that circle with the largest modulus.
So the runs lie closer to each other than to the centre, and the least margin of 2.7 does not cover that.

## Fix

A Ritz value's doubt now includes the width of its cluster in the final projection (`execute/krylov/clusters.h`), where first-order theory has no premise. That is so if either holds:

- Another Ritz value lies within 64 times the residual times the condition number in the projection.
- Three others lie within 256 tolerances. The projection holds only part of a long block, and so understates its condition number. An `atol` counts as a tolerance here, and either as at most 1e-4.

In both cases the cluster's Schur block must be far from diagonal: the norm of its upper part exceeds a tie, and half the cluster's width. A normal row's is only its residual.

| trials | before | after |
|---|---|---|
| 240 blocks of 3 to 200 states: plain, complex, gauged, beside others, with an `atol` | 19 wrong | 0 wrong, before the half width and the `atol` were added |
| 1,260 blocks of 5 to 200 states, tolerances from 1e-11 to 1e-2, also with 6 or 12 vectors | not run | 0 wrong |
| 180 random matrices, three eigenvalues, tolerances up to 1e-2 | not run | no alarm |
| 192 pairs and crowds of six, 0 to 2e-2 apart, symmetric or in a gauge of up to 2 or 10 each way | not run | 4 alarms |

Those four are crowds whose spacing is 1 or 10 tolerances, in the gauge of 10. Without the half width, the gauge of 2 had four too.
Many Jordan blocks that passed rightly now raise: of the first 240, 133 passed before, and 67 with the first version.

The constants rest on these trials, and are no proof. The true condition number could be had rigorously, by solving for the left eigenvector's overlap with the last start along with the restarts. That needs more state in each checkpoint, and was not built.

Tests: `test_a_long_jordan_block_is_right_or_raises` and the two after it.
