# N721. A result was unequal to any list that held a huge integer

Found by a tester.

## How it showed

`result == [10**400, 2]` gave a plain `False`, whatever the result was. So did a comparison with a `Fraction` or a `Decimal`.

## Cause

numpy keeps such numbers as objects. The result took them for something that is no number, and Python then compares identities.

## Fix

A list or an array of objects is taken item by item, each with an exponent of its own. A `Fraction` or a finite `Decimal` counts as a plain number, rounded like a large integer.

## Test

`test_integers_too_large_for_numpy_are_compared_item_by_item` and `test_fractions_and_decimals_are_compared_as_numbers`.

## Cost

None.
