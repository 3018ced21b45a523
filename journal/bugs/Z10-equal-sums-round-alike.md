# Z10: equal sums round alike in a lifted check

**Fixed.** It was never released: it came with [lifted sums](../decisions/lifted-sums.md).

## What happened

A contraction with default settings passed with an error of 2e-10 and an estimate of 7e-11, where a5aaf695 raises `Inexact`.
Each entry of a product was v ± 2^-57, on a checkerboard, and the next tensor picked out the ±. The answer drops those terms.

A lifted sum keeps a small term because `t * share` has random digits around the last place of `u`. But the share is 2^-28, so those digits hardly depend on the last bits of `u`.
All sums of one call of a kernel had the same shares. Sums that were equal but for the check's perturbation therefore had the same digits there.
A term of 1/32 of a last place changed all of them, in one check of 16, and otherwise none. The rest of their common rounding cancelled on the checkerboard.
So the check had no bias, but its distance was mostly far below the error. That is [A3](A3-probe-misses-sampled-care.md) again.

Two tests had shown it, by failing on one draw, and were changed to take the mean of many checks. A mean cannot show this fault.

## The fix

A `Lift` is now a table of the shares 1 / (base + i). Each block of sums draws one of 32 offsets into it, and each lane reads from the next place.
A step of 1 in the scale moves the random digits by 1/32 to 1/4 of a last place, so the 39 scales cover that place about evenly.
The kernels load a vector where they broadcast a number, and a call takes 38 more divisions.

With D scales, N equal sums and terms of d last places, a check misses the loss only if d < 1 / D. The perturbation's noise is about 0.65 / (d √N) of that loss.
For eight misses to be likelier than 1 in 1,000, and to pass the least margin, N must exceed about (6 D)^2, which is 50,000. A matrix product had one `Lift` for a whole panel, and now has one for each 64 patches of a strip.

| rows × terms × columns, small term | a5aaf695 | one scale | now |
|---|---|---|---|
| 64 × 2 × 192, 2^-56: wrong and passed | 0 of 30 | 3 of 30 | 0 of 400 |
| 64 × 2 × 64, 2^-55: wrong and passed | 0 of 30 | 1 of 30 | 0 of 400 |
| 1,024 × 1,024 × 1,024, 2^-57: wrong and passed | 0 of 30 | 7 of 30 | |
| the same: the first check's distance over the error, in 12 trials | 0.89 to 1.09 | 0.00 to 3.7, median 0.03 | 0.91 to 1.07 |
| 256 × 2 × 256, 2^-56: likewise | 0.90 to 1.17 | 0.00 to 1.4, median 0.06 | 0.82 to 1.21 |

Equal sums of 256 terms are still noisier than compensated ones were, since those with one scale share their noise. That can only raise an estimate.

The generated and the portable kernel have blocks of different shapes, so their lifted sums no longer have the same bits. Each is now compared with the plain sums.

## Other ways

| way | why not |
|---|---|
| A scale for each lane alone | An eighth of a call's sums still share one, and a network can choose those. |
| A scale for each sum, computed in the kernel | A division for each term. |
| A random diagonal gauge on every bond of a check | It would make all sums unequal at no cost in the kernels. But open indices, the mirror and environments would each have to undo it. Not tried. |

Tests: `Dither.EqualSumsShowTheirSmallTermsInEveryCheck`, and the same for `StepKernel`.
