# N341. The check of large matrix products took twice as long as predicted

Found by a reviewer of earlier fixes, who had not written them.

## How it showed

Three products of complex matrices of 1,536 x 1,536 took 1.2 s of processor time unchecked, and 3.7 s checked. The plan counts a check as long as the answer's run. Before [N51](N51-hidden-bias-of-short-sums.md) it was 1.7 s.

## Cause

A check in doubles compensates a sum if one of its factors has a number 2^21 times smaller than the largest. The kernel decided that once for a whole panel of about 70,000 numbers, and among so many random ones there is often such a number.

## Fix

It decides for each patch of the sum, which has at most 32 columns. Each sum depends on its own row and column alone, so every sum that needs care still gets it. The same job takes 2.5 to 2.8 s (two runs, on a busy machine).

## Test

`Dither.ALopsidedColumnOfAMatrixProductGetsCareAndDistantOnesDoNot`, which failed before.

## Cost

The last bits of an answer may differ from the version before, in the columns beside a lopsided one.

The check of a circuit of plain gates is slow too, and was not looked into: it takes 0.6 s unchecked and 1.9 s checked, as it was before N51's last fix. [The documents](../../docs/accuracy.md#how-an-error-is-measured) now say so.
