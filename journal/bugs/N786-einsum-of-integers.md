# N786. `einsum` of integers would not give integers

Found by a tester.

## How it showed

With an integer `out` or `dtype` it raised TypeError, where numpy's works. With `casting="unsafe"` it truncated, and wrapped around.

## Cause

The cast was judged by the doubles that we compute in, and not by the operands' type.

## Fix

If integer operands may be cast to the target, the value is rounded to whole numbers. It raises OverflowError if its error may reach a half, or if the type does not hold it.

## Test

`test_integers_give_integers_as_in_numpy` and `test_an_integer_is_never_rounded_or_wrapped_around` in `tests/test_einsum.py`.

## Cost

Where numpy would wrap around, or the value is beyond about 1e15, it raises.
