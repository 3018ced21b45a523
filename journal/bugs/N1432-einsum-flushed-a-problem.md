# N1432. `einsum` gave 0 for a problem below the range of float32

Found by reading the code after A6. With `dtype="f4"`, a problem of 1e-60 raised alone, and was 0 in a batch.

## Cause

The cast was judged by the largest entry of all problems.

## Fix

It raises `OverflowError` if nothing is left of a problem that is known not to be zero. float16 is exempt: its range is so short that ordinary batches lose some by chance.

## Test

`test_nor_is_one_problem_of_a_batch`.

## Cost

One more pass over a narrowed batch. numpy gives 0 there.
