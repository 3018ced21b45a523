# Z34. Two columns round alike in a check

**Open.** It is contrived, and a5aaf695 has it too. [Lifted sums](../decisions/lifted-sums.md) made it likelier for large tensors with AVX-512, and rarer with AVX2.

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

This is inferred from the kernels, and from the last two rows. It was not traced.

The value is the difference of a matrix's two columns, whose large entries are equal. A check changes each by a last place or two, so they stay equal about one time in five.
All columns of a block of lifted sums have the same scales. The two then round alike, but for the rare sum that its small term tips, and the rows have too few distinct values for that to be sure.
[Z10](Z10-equal-sums-round-alike.md) counted on the perturbation of the rows to supply noise in such a case. Here that noise is the same in both columns, and cancels.

A compensated sum had a draw of its own in each column. So in a5aaf695 the difference was zero only by chance, which is large for few rows.

## Ways, none of them built

| way | its price |
|---|---|
| Each column of a block reads its shares from the next place | A load for each column and term, in four kernels. Columns in different blocks never passed. |
| A random diagonal gauge on every bond of a check | No equal entries remain, and the kernels do not change. Open indices, the mirror and environments must undo it. |
| A running estimate for each problem of a batch | It cures only the first two rows. |

Test: `test_such_a_loss_raises_in_one_problem_of_a_batch_too`, a strict expected failure.
