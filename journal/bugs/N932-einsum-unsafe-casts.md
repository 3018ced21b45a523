# N932. einsum's unsafe casts gave wrong numbers

Found by a tester.

## How it showed

With `dtype=int, casting="unsafe"`, whole floats gave a product near 2^60 that was off by 1, and a product of 1e30 became -2^63. With bfloat16, 1e60 became infinity. An `out` with too many axes was filled by broadcasting.

## Cause

The result was checked only if the operands' types were integers, or the target was one of numpy's floats. The axes of `out` were not counted.

## Fix

Whole floats are treated as integers are, and any result must lie within its integer type. A type from another package, and an `out` with another number of axes, raise the errors that numpy does.

## Test

`test_floats_give_no_integer_that_is_rounded_or_wrapped_around` and `test_a_type_or_an_out_that_numpy_refuses_is_refused`

## Cost

For bfloat16, convert the result with `astype`.
