# N831. An infinite result did not equal infinity

Found by a developer.

## How it showed

`result + inf == inf` was false.

## Cause

A comparison took the sign of a difference, which for two infinities is not a number.

## Fix

Equal entries have the sign 0.

## Test

`test_an_infinity_equals_itself`

## Cost

None.
