# N1440. `einsum` raised `OverflowError` for a product of Gaussian kernels

Found by an independent test of the Python client. The largest entry was 4e-3.

## Cause

It took `Result.value`, which raises if any entry would become 0. `einsum` leaves no result to fall back on.

## Fix

In a tensor without separate problems, entries may underflow if the largest is within range. That loses less than its last digit.

## Test

`test_but_the_tails_of_one_tensor_may_underflow`.

## Cost

None.
