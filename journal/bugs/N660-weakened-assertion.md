# N660. A test's assertion had been weakened

Found by a tester.

## How it showed

`assert_within_estimate` in `tests/test_computed_gates.py` accepted a value that was a million times too large, if its estimate was above 1.

## Cause

The fix of N530 measured the error against the value in place of the truth. The old assertion was not wrong.

## Fix

Both are asserted.

## Test

The file's tests pass with both. The tester's script, which hands the assertion such a value, now sees it fail.

## Cost

None.
