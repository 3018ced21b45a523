# W15. `atol` accepted an infinite error

Found by the review of `6b9627d`, independently of the code.

## How it showed

With `atol=1e-12`, a result that was off by 1,000 passed, although its own estimate was infinite.

## Cause

The error and `atol` are compared in the units of the result's exponent. Both overflowed there, and inf <= inf.

## Fix

In those units `atol` is at most the largest double, so an error that overflows never passes by it.

## Test

`test_atol_does_not_accept_an_error_beyond_the_range_of_the_result`, which failed before, and `Verdict.NoAbsoluteToleranceAcceptsAnErrorThatOverflows`.

## Cost

An error of more than 1e308 times the result raises `Inexact` even if it is below `atol`.
