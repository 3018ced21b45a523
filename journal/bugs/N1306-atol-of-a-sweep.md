# N1306. A sweep as `atol` gave every problem the largest one's allowance

Found by an independent test of sweeps. With `atol=1e-20 * z`, a magnetisation passed with an error of 1,000 times its own allowance.

## Cause

A job has one `atol`, and the client took the largest entry.

## Fix

Of separate problems it takes the least that is not zero. Our first fix counted zeros too, so a sweep of diagonal matrices allowed nothing.

## Test

`test_a_sweep_as_atol_allows_no_problem_more_than_its_own_entry`, which fails with the fix undone.

## Cost

A large problem that should be zero may now raise, since it gets the allowance of the smallest.
