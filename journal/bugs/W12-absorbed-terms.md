# W12. Small terms that a long sum absorbed were lost alike in every run

Found by the review of `6b9627d`, independently of the code.

## How it showed

The norm of a product state whose sites have one large amplitude and 1,023 tiny ones, and a sum over 2^19 slices, were off by up to 7e-10 with estimates of 1e-11.

## Cause

A term below the last place of a sum is dropped, always in the same direction. The check takes roundings to be random, and in single precision that loss is no larger, though it was divided by 2^29.

## Fix

- The direct pass and products with one column sum with compensation.
- Slices, ranges, panels and the terms of a distributed product are added with random rounding, which has no bias and needs no further storage. Its seed is the place in the job.
- The fast kernels test whether a factor is lopsided. If so, the answer compensates after every 16 terms, and a check in doubles after each.
- What the remaining plain additions can drop is added to an estimate from single precision: see [N50](N50-equal-steps-round-alike.md).

## Test

`test_small_terms_of_many_sums_are_not_lost` and `test_small_terms_of_a_sum_over_slices_are_not_lost`, which failed before; three tests in `Dither`, for each kernel and instruction set.

## Cost

The trials of `python -m bench.accuracy`, before and after the fixes of W2, W4, W11, W12, W15 and W16:

| | errors above 1e-10 missed | estimates too low | alarms among errors below 1e-12 | mean runs |
|---|---|---|---|---|
| before | 0 of 723 | 0 | 4 of 2,094 | 3.63 |
| after | 0 of 704 | 0 | 9 of 2,108 | 3.61 |

Fourteen standard networks (the small `strip`, `deep` and `fat`, other bonds, and narrow ones of 4,000 tensors) still take two runs and the same flops.
On one core of a busy machine, a chain of dense real matrices of 768 x 768 took 1.35 times as long as before, and a complex one 1.03 times. With columns that fall over nine orders of magnitude, which
need the compensation, they took 2.7 and 2.2 times as long. The last bits of answers have changed.

## What was not taken

Compensating the sum over slices would have doubled every sum file and checkpoint. Compensating every sum of the fast kernels takes several times their arithmetic.

Checked independently of the code: [trials against integers](../decisions/blind-spots.md) found no miss in long sums. Short ones had [N51](N51-hidden-bias-of-short-sums.md).

Two more places were found later: [N140](N140-sums-within-a-tensor-round-alike.md) and [N141](N141-small-part-of-a-complex-product.md).
