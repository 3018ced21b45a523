# N1303. The expectation of a long product was a proved 0

Found by an independent test of the Python client. A string of 1,100 projectors, whose value is 2^-1100, gave 0 with an error of 0.

## Cause

`Estimate.of` scaled the error along with the value, so both underflowed.

## Fix

What underflows joins the error. The value is still 0, which is within the call's tolerance of the operator's norm. As an MPO, the operator keeps its exponent.

## Test

`test_a_product_below_the_range_of_doubles_is_no_exact_zero`, which fails with the fix undone.

## Cost

None.
