# Z12. A long Jordan block passes with an error above the tolerance

**Open.** `test_a_long_jordan_block_is_right_or_raises` is expected to fail.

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

## What might cure it

A search knows its other Ritz values on that circle. Its doubt could include the width of a cluster whose Schur block is far from diagonal.
Or [the shake](Z11-an-overlooked-sensitive-eigenvalue.md) could be made with two sizes, whose rises give the radius. Neither was tried.
