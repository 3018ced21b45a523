# N661. A comparison lost the small items of a list

Found by a tester.

## How it showed

With `big` = 1e400, a result `[0, 0]` was equal to `[big, three]` in its second entry. Before [N526](N526-arithmetic-that-forgot-errors.md) the list raised `OverflowError`.
The plain array `[1e300, 1e-300]` lost its small entry likewise.

## Cause

The operand was brought to one exponent, at which the 3 underflowed. Arithmetic counts that in its error, but a comparison has none.

## Fix

Each item of a list is compared at its own exponent, and plain floats as they are. That holds for numpy's comparison functions too.

## Test

`test_a_small_item_beside_a_huge_one_is_compared_by_itself`.

## Cost

A list of results is compared in a Python loop.
