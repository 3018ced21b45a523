# N342. The rounded sum of a lone tensor had an error estimate of exactly 0

Found by a reviewer of earlier fixes, who had not written them.

## How it showed

The sum of the vector (i, 1e-16 i) came back as i, `measured`, with an estimate of 0. Unchecked, every such sum had an estimate of 0.

## Cause

The running estimate did not count the rounding of a sum within one tensor, and a network of one tensor has no step that adds another. The check's distance was zero too: a power of two, times the leaf's factor, is often exact.

## Fix

Loading a tensor notes a rounding if it sums any index.

## Test

`test_the_rounded_sum_of_a_lone_tensor_does_not_pass_for_exact`. Three of its four cases failed before.

## Cost

Such a sum has an estimate of at least 3e-16 even if it is exact.
