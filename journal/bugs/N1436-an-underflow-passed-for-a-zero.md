# N1436. A problem that had underflowed came out as a plain 0

Found by an independent test of the Python client. `amplitudes` gave 0 for -4e-391 beside 0.69, and so did `z.T` of a sweep whose `z.value` raised.

## Cause

The engine booked what a result's one exponent loses as rounding, so it blamed cancellation. Python made up for that when it read the result, but not when it moved its entries. The problem then passed for a forbidden amplitude.

## Fix

The engine blames underflow, and Python corrects the cause of an older result. `amplitudes` now gets the second job that `contract` has, with an exponent for each bitstring.

## Test

`test_an_amplitude_far_below_the_others_keeps_its_own_exponent` and `test_a_problem_that_has_underflowed_never_passes_for_one_that_cancels`.

## Cost

That job. A forbidden amplitude whose own contraction underflows needs an `atol`, as it does alone.
