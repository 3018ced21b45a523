# N1620. `einsum` gave a problem of a batch with most of its digits lost

Found by an independent test of [N1432](N1432-einsum-flushed-a-problem.md). With `dtype="f4"`, a problem of 1e-42 raised alone, and kept three digits in a batch.

## Cause

N1432 looked only for problems that become 0.

## Fix

Each problem is judged as a single result is: the cast may change it by no more than the last digit of its largest entry.

## Test

`test_nor_is_one_problem_of_a_batch`, with `subnormal`.

## Cost

A batch with a problem between 1e-45 and 1e-38 now raises `OverflowError` in 32 bits, as one with a smaller problem did.
