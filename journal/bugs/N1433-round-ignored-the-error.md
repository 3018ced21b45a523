# N1433. `round(result)` ignored the error

Found by reading the code. 2^60 - (2^30 + 1)(2^30 - 1), as a difference of two results, was rounded to the integer 0.

## Cause

`round` and `int` asked only whether the value was below 2^53.

## Fix

They also need an error below one half, by the rule that `einsum` has for integers.

## Test

`test_nor_does_one_whose_error_is_over_half_a_unit`.

## Cost

A count from about 1e13 on raises `OverflowError` even if it happens to be exact. `round(float(result))` gives it as before, and `einsum` of integers proves it.

An independent test met that with the independent sets of a 9 × 9 grid. A result does not know whether its inputs were whole numbers, nor whether a split made fractions of them. Trusting every `bounded` result would give wrong counts for weights that are square roots.
`test_round_gives_a_large_count_that_einsum_proves_exact` shows it, and is expected to fail.
