# N788. What lay under numpy's masks was computed with

Found by a tester.

## How it showed

A list of masked rows was contracted as if it had no mask, and `result * masked` gave plain numbers for the masked entries. Both are wrong numbers, with no warning.

## Cause

`np.asarray` drops masks. Only a tensor that was itself a masked array was checked.

## Fix

`has_masked_entries` looks into lists, tuples and arrays of objects. Such a tensor is refused, and such an operand of a result raises ValueError.

## Test

`test_masked_entries_are_refused_within_lists_too` in `tests/test_translation.py`, and `test_what_lies_under_a_mask_is_never_computed_with` in `tests/test_result.py`.

## Cost

One more pass over a tensor that is given as lists.
