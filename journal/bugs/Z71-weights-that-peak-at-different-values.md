# Z71. Weights that peak at different values had a steep one halved

**Fixed,** before any release. It is what [Z30](Z30-a-second-weight-halved-a-steep-one.md) had left, and is as contrived.

A lost sector ([X5](X5-check-shrinks-a-lost-sector.md)) grew back in five diagonal matrices of 10 bits, with permutations between them. Beside each stood a second diagonal matrix, whose largest entry was on another value.
In a job of 10^9 flops, the answer was off by 1e-4 and passed. The same network raised when no weights were moved.

## Cause

Each weight is measured in bits below its own largest entry. If two weights of a bond peak at different values, their sum is below zero for every value, by a mere common factor.
Half of that factor lowered the largest entry of each end, so both ends seemed to cancel the weights, and the weights were halved. The same factor made the halves seem steep.

## Fix

Both conditions leave out what all values of a bond share. Nothing changes if a bond's weights peak at one value, as Schmidt values and their roots do.

These are wrong answers that passed, over eight ways to put weights beside the steps, with 300 rounds:

| the sector grows back in | before | now | with no weights moved |
|---|---|---|---|
| 5 steps of 10.2 bits | 4 of 16 | 0 of 32 | 0 of 32 |
| 6 steps of 8.5 bits | 3 of 16 | 9 of 32 | 6 of 32 |
| 8 steps of 6.4 bits | 8 of 16 | 15 of 32 | 14 of 32 |

The last two rows are [the stated assumption](../../docs/accuracy.md#the-one-assumption). A step of 8.5 bits on one value of five should enlarge white noise by only 7.3 bits, which is not steep. That was reckoned, and not traced.
These trials came before [the gauge of a check](Z34-two-columns-round-alike-in-a-check.md#a-gauge-cures-the-remainder).

Tests: `Weighted.WeightsThatPeakAtDifferentValuesAreNotTakenToBeCancelled` and `Weighted.WeightsThatUndoEachOtherAreNotTakenToHaveSteepHalves`.
