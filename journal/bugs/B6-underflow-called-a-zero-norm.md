# B6. An underflow was called a zero norm

Found by an independent test of a GHZ state in an extreme gauge.

## Cause

`Jobs` passes inexact results on, for the caller to judge, and dropped their cause. Five callers then called a 0 the norm, and every other doubt cancellation.

## Fix

`Jobs` keeps the first underflow, and alone words both failures.
An independent test then found a zero whose job blamed cancellation, since its steps had suggested a large error. The engine now blames underflow for any answer that has underflowed and is exactly zero.

## Test

`test_a_norm_that_underflows_is_not_called_zero` and `test_nor_is_one_whose_branches_are_far_apart_midway`.

## Cost

None.
