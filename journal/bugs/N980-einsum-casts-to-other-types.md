# N980. Two more of einsum's unsafe casts gave wrong values

Found by a tester.

## How it showed

With `dtype=int, casting="unsafe"`, floats of which one had a fraction gave a product near 2^60 that was off by 1. With `dtype="m8[s]"` a product of 1e30 became NaT, and with `"U5"` one of 1.152e18 became "1.152".

## Cause

[N932](N932-einsum-unsafe-casts.md) asked of such floats only that the result lie within the integer type. Types that are no numbers were not checked at all.

## Fix

As for whole operands, no integer is given if it is 2^53 or more, or may be off by half a unit. The first fix lacked the second condition, and a tester got one near 2^51 that was off by 121. Times, strings and raw bytes raise TypeError, as in numpy.

## Test

`test_floats_with_fractions_give_no_integer_that_doubles_cannot_tell` and `test_a_type_that_is_no_number_is_refused`

## Cost

Such a result is refused even if it happens to be exact, as for `"i->i"` of `[0.5, 2**50]`. Ask for floats.
