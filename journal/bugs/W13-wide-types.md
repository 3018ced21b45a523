# W13. Long doubles and large integers were rounded before any check

Found by the review of `6b9627d`, independently of the code.

## How it showed
Long-double weights of e^-1000 summed to a "bounded" 0, and 2^60 + 1 - 2^60 gave 0. The engine rounded 64-bit integers in an `.npz` likewise, and
a result's arithmetic took such operands for exact doubles.

## Cause
They were cast to doubles, unchecked.

## Fix
The cast is compared with what was given, in `as_doubles` (tensors, gates, operators) and in `network/npy.cc`. An entry that changes is refused,
as is a masked one. A result's arithmetic carries the exponent, and counts the rounding in its error. Carrying a tensor's exponent in an extra
factor was rejected: it would scale that tensor's environment, and the lost digits would still be outside the check.

## Test
`test_entries_that_no_double_holds_are_refused` and the three tests after it, in `tests/test_translation.py`.

## Cost
Most arrays of long doubles are refused, even where rounding would be harmless. The message says to convert them.

Checked independently of the code: 21 kinds of array and list. Each was exact or refused.
