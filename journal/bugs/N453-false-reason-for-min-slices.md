# N453. A job that fitted only unsliced was told that its indices allowed no 16 slices

Found by a tester.

## How it showed

On six nodes of 33 MiB, `min_slices=16` was refused: "the next number that the indices allow is over 2.81e+14". On nodes of 36 MiB it got 16.

## Cause

When no sliced plan fits, the planner falls back to a whole one. The refusal knew only one reason for too few slices.

## Fix

It says that no such plan was found to fit, and which one does.

## Test

`test_slices_that_fit_nowhere_are_refused_for_that_reason`.

## Cost

None.
