# Lifted sums: two operations a term, and no floor

## The problem

A check must see the small terms that the answer's sums drop ([N51](../bugs/N51-hidden-bias-of-short-sums.md), [A3](../bugs/A3-probe-misses-sampled-care.md)).
It made each sum plainly, screened it, and made it again with compensation if its terms spanned over 2^36. Real states and circuits have such sums nearly everywhere, so a checked job took four to five times as long as an unchecked one.

[Mixing](quick-checks.md) brought that to two, but its noise had a floor that was not relative to a sum's own terms, and [a tuned network passed it wrongly](../measurements/trials-against-the-quick-check.md). So it was off by default.

## The decision

Each term takes two fused multiply-adds, in place of the plain one (`src/tensor/lift.h`). [The manual](../../docs/accuracy.md#small-terms) has the argument.

```
t = a * x + u
u = t * share + u      # share = 1 / (scale + the number of later terms)
```

Every check does so, also with `verify=True`, in later runs and in shifted pairs. The mixer, `HARROW_QUICK_CHECKS` and the second tier of margins are gone. So is the second making of sums by columns and groups.
The mixer is last in the parent of the commit "Lift a check's sums in place of compensating or mixing them".
Compensation remains for the few long sums of the answer that have no stretches, and for processors without a fused multiply-add.

A plan, its workspace and its checkpoints are as before, and a lifted sum may follow a compensated one. So a check that began under format 8 just goes on.

A scalar experiment came first, against quadruple precision, with 10^5 or 10^6 draws for each row. The sums are about 1.3, and the unit is their last place.

| terms | plain: bias | lifted: bias | plain: root mean square | lifted: root mean square |
|---|---|---|---|---|
| One large, then 1 of 2^-54 | -0.33 | 0.006 | 0.42 | 0.62 |
| One large, then 15 of 2^-54 | -4.9 | 0.007 | 4.9 | 0.96 |
| One large, then 191 of 2^-54 | -62 | 0.011 | 62 | 1.4 |
| 15 of 2^-54, then one large | 0.04 | 0.000 | 0.28 | 0.55 |
| 2 of like sizes | -0.001 | 0.006 | 0.37 | 0.62 |
| 16 of like sizes | -0.001 | 0.002 | 1.4 | 1.6 |
| 192 of like sizes | 0.05 | -0.02 | 11.4 | 11.6 |

The 0.006 is the same with and without small terms. It probably comes from the experiment's first term, which was always 1.3 and so has periodic digits.
Beyond that, the bias was at most 1% of a small term. The last multiplication rounds to the same grid as a large term's `t`, and the roundings between the two are not a perfect dither.

## Options

All but the last two were only reasoned about.

| option | why not |
|---|---|
| One share for all terms, with the gains folded into the packed operand | The first design. It saves the last multiplication. But plain and lifted chunks would need a matrix each, and the workspaces of stored plans have no room for a second. Shares of 1 / (scale + later) telescope, and so need none. |
| Shares of alternating sign, to keep the gain near 1 | For two small terms in a row, the two roundings nearly always cancel exactly. The check would mostly drop what the answer drops, and now and then far too little: A3 again. |
| A share of 2^-52, whose gain is mere noise | The same fault. Equal rows all round alike, and the loss is seen in only a few steps. |
| A scale of 2^32 | It keeps terms down to 2^-85. But in a row of small terms, `u * share` then moves by only 2^-12 of a last place a term, so all round the same way and their noise adds up. At 2^28 it moves by 1/16 or more. |
| Several terms in one `t` | A small one after a large one is dropped there. In a real state each lane has its large terms in other places, so neither the operand nor a screen of the chunk can give a safe order. Only the two products of a complex term with a random phase may share a `t`. |
| Three multiplications, each lifted | Six operations, as for four in pairs. And a - b drops a tiny b. Large matrix products keep them, since their packing already refuses tiny parts. |
| Lifting every sum | Random states would pay twice the arithmetic. So the screen stays, and now comes before the product. It is skipped if a row has at most three uses, or if the operand alone spans 2^22. Those two limits are from counts of instructions, and were not tuned. |
| Multiplying the first factor by its share, with no guard | Built first, and wrong: a factor of 2^-1015 lost five digits in a check, and a smaller one all of them. Such an operand is now raised to the check's level. `Dither.ACheckKeepsAllDigitsOfAFirstFactorThatIsNearlySubnormal` failed before. |
| Judging a kernel by one draw, as two tests did | Equal sums in one call share their noise, which reached 2.9 last places. The tests now take the mean of many checks. That shared noise proved to be [a fault](../bugs/Z10-equal-sums-round-alike.md). |

## Figures

Processor seconds of one thread without a cluster, the best of two or three, on a Xeon with a load of 50 to 140 on 32 threads. Equal code differed by up to 30%, so a ratio is good to about 0.3.
AVX2 was forced with `hwy::SetSupportedTargetsForTest`. The named jobs are the small ones of `night --physical`. All took two runs.

| | a5aaf695: unchecked, checked | now | checked over unchecked: a5aaf695, now, and now with AVX2 |
|---|---|---|---|
| `ground-d4` | 3.4, 14.8 | 2.0, 4.8 | 4.4, 2.4, 2.8 |
| `ground-d5` | 3.6, 16.4 | 1.9, 4.8 | 4.5, 2.5, not run |
| `overlap-d3` | 3.4, 16.9 | 1.7, 4.2 | 4.9, 2.5, 2.8 |
| `quench-d4-cylinder` | 2.5, 10.2 | 1.0, 1.8 | 4.0, 1.9, 2.5 |
| `kicked-grid` | 1.6, 3.2 | 1.3, 2.3 | 2.0, 1.8, 1.9 |
| `trotter-heisenberg` | 0.50, 1.5 | 0.48, 0.84 | 3.0, 1.7, not run |
| plain circuit, 4 × 5 | 0.38, 1.1 | 0.21, 0.47 | 3.0, 2.2, 2.4 |
| random circuit, 4 × 5 | 0.47, 0.78 | 0.38, 0.75 | 1.7, 2.0, 2.1 |
| random state, D = 4 | 0.60, 1.6 | 0.57, 1.1 | 2.7, 2.0, 2.2 |
| half-filled circuit, in sectors | 0.49, 0.80 | 0.49, 0.88 | 1.6, 1.8, 2.7 |
| U(1), D = 3, in sectors | 0.46, 0.66 | 0.33, 0.61 | 1.4, 1.8, 2.2 |
| four complex matrices of 1,000 | 0.60, 1.3 | 0.53, 1.2 | 2.2, 2.2, 2.2 |
| the same, with columns from 1e-16 to 1 | 0.96, 5.8 | 1.1, 2.3 | 6.1, 2.0, 2.2 |

Those ratios flatter the short jobs, whose few tries seldom found a quiet moment. The best of five or six tries with AVX-512, at a load of about 45, are the figures to quote:

| jobs | checked over unchecked |
|---|---|
| `ground-d4`, `ground-d5`, `overlap-d3`, `quench-d4-cylinder` | 2.5, 2.9, 2.4, 2.0 |
| `kicked-chain`, `kicked-grid`, `trotter-xx`, `trotter-heisenberg` | 2.0, 2.1, 2.3, 2.8 |
| plain circuit, random circuit, random state | 2.1, 1.9, 2.1 |
| in sectors: half-filled circuit, fermions, U(1) | 2.2, 2.3, 2.6 |
| four complex matrices | 2.4 |

The unchecked times of the real states fell by [an earlier change](quick-checks.md#figures). Lifting's own gain is in the check alone, which is the difference of the two times: 11.4 s became 2.8 s for `ground-d4`.

**The limit.** A check does twice the multiply-adds of a real answer. If those take a share f of the answer's time, checked over unchecked is 2 + f. In a ground state with D = 4, f is about 0.5 with AVX-512 and 0.8 with AVX2, and faster copies raise it.
One operation a term cannot do: it adds the term to some total, and without knowing their sizes, it drops either a small term or a small total. So a ratio of 2.2 for such states needs a floor, like the mixer's, or a proof in place of the check.

## Trials

No trial missed an error above the tolerance, or gave an estimate below its error.

| trials | errors above the tolerance | false alarms |
|---|---|---|
| 11 of each of 101 families, without a cluster | 225 | 6 of 632. a5aaf695's engine has the same six. |
| 276 hard ones, of the contrived families and the blind spots | 193 | 0 of 37 |
| 99 of nine families, 16 of them on a cluster | 16 | 0 of 61 |
| `shrunk_by_mixing` in 21 variants: gauges of 2^28 to 2^94, steep and gentle, deep, with a dead column, real and complex | 84 | |

The median estimate equals a5aaf695's. Results that are right to 1e-12 took 4% more runs. Most of those kept their estimate, as they do after [the loud run](../bugs/X5-check-shrinks-a-lost-sector.md), which that release lacks. The two causes were not counted apart.
The hard set failed the limit on the answer's own error in one family, at 3.4 times numpy's in six trials.

The network that passed the mixer now raises, in `tests/test_steep_gauges.py`. X5's remainder is as it was. The whole default set of 44 trials a family was not run, nor `shrunk_when_loud`, and sums in sectors still have no tuned trial.
