# S10c. No checkpoint is taken within one long operation (open)

## How it showed

A product of two matrices of side 6,000 computed for over 25 s unsaved, at an interval of 1 s, and its plan had no warning.

## Cause

A checkpoint's position is between two operations, and a distributed product is one.

## Fix

None. No code was written for it, for lack of time; two designs were considered.

- A member finishes its blocks of the result group by group, so a checkpoint could hold both operands and the finished blocks. The capture's format, the restore on another block map and the product would all have to know of half-made values.
- The planner could cut a long product into several, each adding some terms of the inner sum. That changes the memory bound, the time to resume and the bound on rounding errors.

What has changed is that such an operation no longer holds up other jobs: see [S7](bug-S7-recall-without-deadline.md).

## Test

`test_checkpoints_are_taken_within_one_long_product`, which is expected to fail.

## Cost

A failure, or a recall for another job, costs the operation so far. A product that takes longer than the time between a gang's failures may never end.
