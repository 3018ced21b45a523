# N846. einsum rounded Python's integers, and an infinite tolerance raised an alarm

Found by a tester.

## How it showed

Asked for integers, with operands or a `dtype` of `object`, `einsum` gave 2⁶⁰ for 2⁶⁰ − 1. With `tolerance=inf`, an exact zero raised `Inexact`, and a signed network was called bounded, with an infinite error.

## Cause

The guard for integers knew only numpy's own. Infinity times zero is no number, and an infinite bound was within the tolerance.

## Fix

Arrays of Python's integers have the same guard. A zero allows no relative error, and only a finite bound counts.

## Test

`test_nor_is_one_of_pythons_integers_rounded` and `test_an_infinite_tolerance_raises_no_alarm_and_bounds_nothing`

## Cost

None.
