# N140. Sums within one tensor were rounded alike in every run, and estimates were too low

Found by a developer, while fixing or checking other bugs.

## How it showed

While looking for other instances of [W12](W12-absorbed-terms.md). A tensor of a million rows has an index of its own, along which half of the rows add 1.1e-16 to about 1. The large parts cancel later.
At least 2 of 16 such results had an estimate below their error.

## Cause

Such a sum is exact, but was then rounded to the nearest double in the answer and in its checks alike. So their distance lacked that error. It adds up over the rows, while the noise of a check averages out.

## Fix

A check rounds each such sum up or down at random, with odds that leave no bias. The draw depends only on the run and on the place in the tensor.

## Test

`test_what_the_sums_within_one_tensor_round_alike_is_covered`, whose two cases both failed before.
Checked independently of the code: that found [N342](N342-rounded-sum-passes-for-exact.md).

## Cost

None that was noticed. Answers keep their bits.
