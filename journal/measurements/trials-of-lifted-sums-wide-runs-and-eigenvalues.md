# Trials of lifted sums, wide runs, eigenvalues and moments

These were made independently of the code. References were fractions, integers, known spectra or long double, unless a row says otherwise.
They found four faults: [Z10](../bugs/Z10-equal-sums-round-alike.md), [Z11](../bugs/Z11-an-overlooked-sensitive-eigenvalue.md), [Z12](../bugs/Z12-a-jordan-block-near-the-tolerance.md) and [Z13](../bugs/Z13-wide-digits-of-a-rounded-exponent.md).

## Lifted sums

Whether a job raises is a blunt test, since the margin of 1,024 hides a check that sees little of a loss. So these plant a loss far above the noise, and give the first check's distance over the true error. It should be 1.

The networks had sums of 2 to 1,000 terms, with the large one first, last or in the middle, and small ones of 2^-54 to 2^-66. They were real or complex, with equal or unequal entries, gauges up to 2^450, scales of 2^±500, and slices.

| after the fix of Z10 | trials with a loss | least | 2% | median | 98% |
|---|---|---|---|---|---|
| AVX-512 | 343 | 0.18 | 0.63 | 1.00 | 1.48 |
| a5aaf695, on the same networks | 343 | 0.44 | 0.73 | 1.00 | 1.43 |
| AVX2 | 133 | 0.52 | 0.81 | 1.00 | 1.50 |
| a gang of three | 46 | 0.62 | 0.69 | 0.98 | 1.35 |

The first try at Z10 failed: with small terms in every second row, the noise of the rows covered them. A checkerboard cancels that noise.

In sectors the ratio was 0.94 and 1.07 for two chains of `tests/test_hard_inputs.py`. With the mirror it was 1.97 and 0.71. There the norm squares the cancellation and its noise, so that trial is weak.
Terms near 2^-81 were not tried, since no job that fits has enough of them to exceed its noise. `shrunk_when_loud`, with 2 to 20 rounds, passed wrongly in 0 of 32 trials.

Seven of the small physical jobs passed in two runs each, with AVX-512 and with AVX2, and so did the five of them that fit 24 MiB. Their errors were at most 1e-14 against the stored values.
After the fix, checked over unchecked was 2.7 for `ground-d4`, 2.0 for `trotter-xx` and 2.3 for `trotter-heisenberg`, as the best of five on a busy machine. Before it those were 2.5, 2.3 and 2.8, so its own cost is below the noise of that timing.

## The tests that lifting changed

| test | verdict |
|---|---|
| `ACheckInDoublesDropsNoSmallTermsEvenOfAShortSum` | Stricter on the bias, but it no longer judged a single check, and so hid Z10. `EqualSumsShowTheirSmallTermsInEveryCheck` now does. |
| `ACheckFindsOneLopsidedRowOrColumnAmongMany` | Weaker: it looked at one sum of the row or column. It looks at all of them again. |
| `ACheckLiftsJustTheProductsWhoseFactorsTogetherAreTooSpread` | As strict. |
| `tests/test_steep_gauges.py` | Stricter: its expected failure must now pass. |

## Wide runs

580 random networks, 80 of them on a cluster, gave about 1,300 results: scalars, tensors, batches, samples and environments, with cancellations down to the last bit, entries that span 2^900, and tolerances down to 1e-20.
No checked result exceeded its tolerance or its estimate. Nor did 12 echoes of circuits, with amplitudes down to 1e-13. Counts were exact up to 5e24, and refused at 7e26.

## Eigenvalues and moments

About 180 spectra were tiny, degenerate, split by 2^-10 to 2^-40, defective, nilpotent, cyclic, in complex pairs, or not normal. Each was right or raised. Loose tolerances then led to Z11 and Z12.
Two limits showed. A diagonal gauge of 2^20 on a row raises `Inexact`, since the search does not balance it. With an `atol`, eigenvalues of exactly equal moduli can come in another order than the manual's.

75 sets of moments, of orders up to 16 and with terms from 1e-40 to 1e40, were right to 1e-15 of their scale.

## A path of one's own, in sectors

With `symmetry=True` and a sweep as its path, a norm of 3 × 24 sites takes the flops of dense tensors. Its report says that those "would take 8.24e-09 times the flops". The cause was not looked for.
