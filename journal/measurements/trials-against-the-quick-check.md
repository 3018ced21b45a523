# Trials against the quick check

[The quick check](../decisions/quick-checks.md) and [the loud run](../bugs/X5-check-shrinks-a-lost-sector.md) were checked independently of the code, against the release a5aaf695. The references are closed forms in long double, or integers.

[Lifted sums](../decisions/lifted-sums.md) have since replaced the quick check, and pass none of the networks that were tuned against mixing.

## Partly open: mixing can hide an error

`shrunk_by_mixing` in `bench/accuracy/mixing.py` was wrong by 3e-10, and passed with an estimate near 1e-11. It is contrived.

1. The answer drops a small sector: many terms of one sign, each below the last place of large ones that cancel exactly. The loud run ignores small terms, so it drops them too.
2. The quick check keeps that sector. But it then passes 100 times through a gauge of 2^65, where the floor of mixing is as large as the sector, and in proportion to it. So it is multiplied by 1 + noise each time, and tends to zero, as in X5.

Nothing cancels in those rounds. A compensated check keeps the sector, and the loud run, which does not mix, has nothing to enlarge.

| the gauge | passed and wrong | at a5aaf695 |
|---|---|---|
| 2^63 or 2^64 | 0 of 6 | not run |
| 2^65 | 3 of 3 | 0 of 3 |
| 2^66 | 2 of 3 | 0 of 3 |
| 2^67 | 1 of 3 | not run |
| 2^65, with `verify=True` | 3 of 3 | not run |
| 2^65, complex | 1 of 3 | not run |
| 2^65, as a sample | 2 of 6 | not run |
| 2^65, on a gang of two | 0 of 6, not tuned for it | not run |
| 2^65, rising in 60 or 130 steps | 6 of 6 | 0 of 6 |
| The same in 60 steps, with the sector 2^-45 smaller meanwhile | 2 of 3, in two runs | 0 of 3 |

### What was cured

| rule | what it cures by itself | its price |
|---|---|---|
| An amplified job does not pass on quick checks. | All but the last row, which sets no signal. | One compensated run for such a job. |
| With `verify=True` no check is quick. | Every row, with that option. | Its checks take as long as at a5aaf695. |
| Nor is any where the loud run is always made: from 1,000 tensors, under 10^9 flops. | The last row with half the lanes: 4 of 6 passed wrongly, and now none. | The same, for under 10^9 flops. |

The last row is still open for a job of 10^9 flops or more (5 of 6 pass), and `tests/test_quick_check.py` has its strict expected failure. Fewer than 1,000 tensors might do too, which was not tried. These are the jobs that X5's remainder can fool, but a5aaf695 caught this network.

### What lost: mixing only balanced operands

The commit "Mix a step only if its operand's terms are balanced" made a step with compensation if some term's largest factor, over all columns, was nonzero and below 2^-44 of its block's largest. That cured the last row. The next commit took it out, for two reasons.

The guess was that each term of a real state keeps some allowed entry. That is wrong: two of five states took the slow path. These are processor seconds of one thread, the best of three, for the small jobs of the physical night. All took two runs.

| job | without the rule | with it |
|---|---|---|
| `ground-d4` | 4.9 | 8.0 |
| `overlap-d3` | 4.5 | 19.0 |
| `quench-d4-cylinder` | 1.9 | 2.0 |
| `ipeps-d2` | 1.1 | 1.1 |
| `kicked-grid` | 3.3 | 3.3 |

And one more entry defeats it. With `dead_column=True` the large row also feeds a column that nothing reads. Then every term has a large factor, and the wrong answer passed again.

These were only reasoned about:

| option | why not |
|---|---|
| Testing each column against its actual rows | A real state's forbidden output is also far below its largest row times its largest factor. It differs only in that no later step enlarges it, which one step cannot know. |
| Signalling a tiny factor that meets a far larger row | A forbidden slice of a real state should look the same, and each false signal costs a compensated run and a loud one. An exact zero in the tiny factor's place would get the same floor. |
| Refusing only ratios near 2^-65 | That fits this one network. The rows set the floor, so any smaller factor serves too. |
| Drawing the share of mixing at random | The window is three or four bits wide, and the share has few more to spare. |
| A share with a heavy tail | With Cauchy noise, the mean logarithm of a factor 1 + noise is never negative, so nothing tends to zero. That is the most promising, but a long tail widens the estimates of sound jobs. |

## Tuned to the loud run

`shrunk_when_loud` has 4 to 24 rounds at the last bits, and 1,000 or 2,000 at one level of the loud run. Of 400, 5 passed wrongly, and 2 at a5aaf695, which wanted six checks to overrule the running estimate. That is too few to tell the two apart.

## What held

No result here passed with an error above its estimate. All but a few were large enough for a quick check.

| family | trials | raised |
|---|---|---|
| Sums of 2 to 600 terms, with small ones of 2^-56 to 2^-30 from the rows, the matrix, both, or imaginary parts | 89 | 44, and 46 at a5aaf695 |
| The same with AVX2 forced | 55 | 27 |
| The same, sliced | 60 | 29 |
| The families of underflow, remainders and shrunk sectors, widened | 35 | 18 |

In four of the 89, the answer's error was 3 to 5 times that of a5aaf695: its long sums no longer take care. The results that passed took up to three runs more.

A wrong guess: that such sums could be put into symmetry sectors by doubling them. The planner ran them dense, or made them too cheap for a quick check. So mixing in sectors has no tuned trial.

## Ordinary work

| jobs | alarms | runs | at a5aaf695 |
|---|---|---|---|
| All 34 small jobs of the physical night | 0 | 2, or 1 if bounded | The same for the 17 that were run. |
| Four circuits of plain gates, and a DMRG state | 0 | 2 | 2 |
| Two amplitudes that are exactly zero | 0 | 3 | 2 |
| Four norms and overlaps of 600 sites | 0 | 3 or 4 | 2 or 3 |

Three episodes of `exchange:miscalculating` over 23 jobs had no violation.
