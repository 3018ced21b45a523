# N1435. A sweep that the last release had pickled gave out its inexact problems

Found by an independent test of the Python client. `.value` gave 8.9928e-15 for 9e-15, with no `Inexact`.

## Cause

That release kept a withheld mantissa in the result, and hid it by a property. Since [A6](A6-problems-beyond-the-list.md) it is hidden by being absent.

## Fix

Unpickling removes it.

## Test

`test_an_inexact_problem_stays_withheld_in_a_pickle_of_the_last_release`.

## Cost

None.
