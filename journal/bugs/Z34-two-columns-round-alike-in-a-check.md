# Z34. Two columns round alike in a check

**Mostly fixed,** by [nudges](#nudges-cure-most-of-it). The first two tables are from before them, and [a remainder](#what-the-nudges-leave) is open. It is contrived, and a5aaf695 has it too. [Lifted sums](../decisions/lifted-sums.md) made it likelier for large tensors with AVX-512, and rarer with AVX2.

[Z33's network](Z33-the-loud-run-vouched-for-a-repeated-loss.md) is off by 8.9e-10. Only the running estimate keeps it from passing, and that estimate can be blind to the cancellation.

| the network, in 300 seeds, with AVX-512 | wrong and passed: a5aaf695 | now |
|---|---|---|
| as one problem of a batch, beside one of 1 | 5 | 57 |
| the same, beside one of 10^6 | 0 | 56 |
| with the cancelling part 2^60 times smaller until the last steps | 0 | 36 |
| as a sample of `contract_many` | 0 | 0 |
| in a batch, in Harrow's own order, in which nothing is lost | 0 | 0 |

With AVX2 all those rows have 0. Batches of other shapes, in 40 seeds each:

| rows that cancel, and columns | a5aaf695 | now, AVX-512 | now, AVX2 |
|---|---|---|---|
| 64, 2 | 17 | 9 | 0 |
| 128, 2 | 7 | 16 | 0 |
| 1,000, 2 | 0 | 5 | 0 |
| 128, the first two of 16 | not run | 8 | 7 |
| 128, the first and the last of 16 | not run | 0 | 0 |

## Cause

It is confirmed in the kernels, and by the nudges below, which change nothing else. Given equal operands, two columns of the portable sector kernel had the same bits every time, and neighbours in the dense kernels up to 93 times in 100.

The value is the difference of a matrix's two columns, whose large entries are equal. A check changes each by a last place or two, so they stay equal about one time in five.
All columns of a block of lifted sums have the same scales. The two then round alike, but for the rare sum that its small term tips, and the rows have too few distinct values for that to be sure.
[Z10](Z10-equal-sums-round-alike.md) counted on the perturbation of the rows to supply noise in such a case. Here that noise is the same in both columns, and cancels.

A compensated sum had a draw of its own in each column. So in a5aaf695 the difference was zero only by chance, which is large for few rows.

## Nudges cure most of it

In a lifted sum's last multiplication, each vector of sums adds -1, 0 or 1 last places to its scales, at random. That is one addition for each sum, in all five lifted kernels.

With nudges, the first table has 0 in every row, with AVX-512 and with AVX2. These are wrong and passed in 1,000 seeds:

| rows that cancel, and columns | AVX-512: without, with nudges | with scales for each column too | AVX2: without, with nudges |
|---|---|---|---|
| 2^4, 2 | 324, 14 | 19 | 2, 0 |
| 2^6, 2 | 290, 5 | 2 | 1, 0 |
| 4^3, 2 | 276, 1 | 0 | 0, 0 |
| 2^7, 2 | 221, 0 | | 0, 0 |
| 10^3, 2 | 194, 0 | | 0, 0 |
| 2^7, the first two of 16 | 194, 0 | | 168, 0 |
| 2^7, the first and the last of 16 | 0, 0 | | 0, 0 |

404 accuracy trials had the same totals with and without them: no miss of 87, and no false alarm of 229.

Their cost is near the noise of a loaded machine. These are medians of 3 to 24 alternating pairs, for the processor time of a whole job with `verify=True`. Its checks take about 60% of that.

| small job | with over without: AVX-512, AVX2 |
|---|---|
| `ground-d4` | 1.01, 1.00 |
| `trotter-heisenberg` | 1.02, 1.01 |
| `lattice-01`, in sectors | 1.04, 0.96 |
| `deep-01`, in sectors | 1.00, 1.04 |

## What the nudges leave

This is inferred, and was not traced. Each column now has its own noise, but that is a whole number of last places in each row. Over a few dozen rows, its total is sometimes the same in both columns, and the later sums then round alike.
So no change to the first step's rounding can cure it. Why AVX2 escapes is not known.

## Other ways

| way | its price |
|---|---|
| Each column of a block reads its shares from the next place | Built on top of the nudges, and reverted: "Give each column of a lifted block its own scales". It cured no more. It takes a load for each column and term, and was not timed. |
| A random diagonal gauge on every bond of a check | Not built. It should cure the remainder too: no equal entries remain, and the kernels do not change. Open indices, the mirror and environments must undo it. |
| A running estimate for each problem of a batch | Not built. It cures only the first two rows. |

Tests: `test_such_a_loss_raises_in_one_problem_of_a_batch_too`, `Dither.LiftedSumsOfEqualOperandsDoNotRoundAlike` and its like for `StepKernel`. The remainder has none, since it depends on the processor.
