# Z34. Two columns round alike in a check

The kinds of job that [had no gauge](#where-a-check-has-no-gauge) did show the fault, and now have one: see [9-K6](9-K6-checks-without-a-gauge.md).

**Fixed,** by [nudges](#nudges-cure-most-of-it) and [a gauge](#a-gauge-cures-the-remainder). The first two tables are from before both. It is contrived, and a5aaf695 has it too. [Lifted sums](../decisions/lifted-sums.md) made it likelier for large tensors with AVX-512, and rarer with AVX2.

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

Each column now has its own noise, but that is a whole number of last places in each row. The two columns have nearly equal numbers, so their last places are of one size, and the rows are added with nearly equal weights.
Over a few dozen rows, the whole numbers sometimes have the same total in both columns. The difference then has no noise at all. So no change to the first step's rounding can cure it.

The first check's distance from the answer shows that. These are 5,000 seeds of 2^4 rows and 2 columns, by that distance over the answer's true error:

| | below 1e-5 | to 1e-3 | to 0.01 | to 0.1 | to 1 | above |
|---|---|---|---|---|---|---|
| with nudges | 57 | 0 | 10 | 76 | 756 | 4,101 |
| with a gauge of 2^-24 too | 39 | 1 | 5 | 72 | 705 | 4,178 |
| with a gauge of 7% | 0 | 1 | 5 | 65 | 673 | 4,256 |

Continuous noise has a tenth as many in each lower decade. The first column is an excess at zero: those checks had only the noise of the part that does not cancel. It shows with AVX2 too, in other shapes.

## A gauge cures the remainder

A check now multiplies each value of a bond by a random factor at one end, and by its inverse at the other (`src/execute/accuracy/gauge.h`). The kernels do not change.

The first gauge was tiny, 2^-24, so that it could have no side effects. The guess was that columns need only unrelated digits. That was wrong: their last places still had one size to within 2^-24, and the excess at zero remained.
The factors must differ by a good share of 1. They are now powers of 2^(1/512), of 7% on average, and are multiplied in with 64 bits, so that each entry is still rounded once.

| rows that cancel, and columns | wrong and passed of 4,000: with nudges | a gauge of 2^-24 | of 7% |
|---|---|---|---|
| 2^3, 2 | 92 | 81 | 0 |
| 2^4, 2 | 49 | 33 | 0 |
| 2^6, 2 | 11 | 11 | 0 |
| 4^3, 2 | 1 | 1 | 0 |
| 2^4, the first two of 16 | 50 | 35 | 0 |
| 2^4, the first and the last of 16 | 10 | 0 | 0 |

Those are with AVX-512. Another 6,000 networks were written independently of the code, in ten shapes, real and complex, alone, in batches, sliced and with environments. None was wrong, with AVX-512 or with AVX2. Before, 1 and 13 of their first 3,000 were.

Ordinary work has as much noise as before:

| | without the gauge | with it |
|---|---|---|
| 40 small jobs of the physical and the plain night | 34 with two runs, 6 with one | the same, in the same time |
| the geometric mean of the estimate in 80 to 120 seeds: `compact-06`, `compact-07`, a strip's norm, and one in disguise | 7.7, 2.9, 2.6 and 1.7e-12 | 7.9, 3.0, 2.6 and 1.8e-12 |
| 606 accuracy trials | no miss of 125, 1 false alarm of 347, 1,857 runs | no miss, 1 false alarm, 1,829 runs |

The price is about 13 ns for each entry of a leaf, in each check, on a crowded machine. A job that does little but load one tensor of 2^24 entries took 0.72 s of processor time, where it took 0.50 s.

The plan has no new field. A plan that may have a loud run has the gauge, since both need format 9 on every node, and neither is of use without negative numbers.

### Where a check has no gauge

None of these is known to show the fault. Only the first was tried.

| | why not |
|---|---|
| the indices of tensors whose environments are wanted | Each environment would have to undo it. In 500 seeds of this network none was wrong even before, presumably because some environments cancel altogether, which raises a doubt. |
| a job with the mirror | A bra would no longer be its ket's conjugate. The gauge would have to be the same on a bond and its image. |
| sweeps and eigenvalues | A reading closes its bonds with other leaves than the network says. |
| lone products, tiny samples and wide runs | They have checks of their own. |
| a job that was accepted beside nodes of format 8 | Those would load their leaves without it. |

## Other ways

| way | its price |
|---|---|
| Each column of a block reads its shares from the next place | Built on top of the nudges, and reverted: "Give each column of a lifted block its own scales". It cured no more. It takes a load for each column and term, and was not timed. |
| A gauge of 2^-24 | Built and replaced: "Give a check a tiny gauge on its bonds". See above. |
| Distrusting a check that is very near the answer | Not built. Such a check has the usual distance of 1e-15, from the rest of the value, so no rule could tell it from a sound one. |
| A running estimate for each problem of a batch | Not built. It cures only the first two rows. |

Tests: `test_the_noise_of_two_equal_columns_does_not_cancel_over_a_few_rows`, `test_the_gauge_of_a_check_changes_no_term`, `test_such_a_loss_raises_in_one_problem_of_a_batch_too`, `Dither.LiftedSumsOfEqualOperandsDoNotRoundAlike` and its like for `StepKernel`.
