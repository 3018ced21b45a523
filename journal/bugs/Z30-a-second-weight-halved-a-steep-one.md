# Z30. A second weight on a bond had a steep one halved

**Fixed,** before any release. It came with [moving the weights of bonds](../decisions/bond-weights.md).

A lost sector ([X5](X5-check-shrinks-a-lost-sector.md)) grew back in five or six diagonal matrices of 8 to 10 bits, with permutations between them. Each had a second diagonal matrix beside it, of 2 bits, on a value that nothing used.
In a job of 10^9 flops, the answer was off by 1e-4 and passed in 6 of 18 trials. Before weights were moved, 0 of 12 passed.

## Cause

A lone weight stayed whole, but any two on one bond were halved between its ends. So a step of 10 bits became two of 5, which the steep count ignores, and the job had no loud run.

## Fix

Weights are halved only if each half is as steep as any one of them, in every value, or if both ends cancel them. Two roots of the same Schmidt values meet the first condition. Now 0 of 18 pass.

With the 2 bits on the sector's own value, so that the steps have 6.5 to 8.2 bits and 2, 6 of 18 still pass. The same trials passed before weights were moved: that is [the stated assumption](../../docs/accuracy.md#the-one-assumption).

Test: `Weighted.ASteepWeightIsNotHalvedForAnotherBesideIt`.
