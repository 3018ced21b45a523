# Quick checks: mix the terms, and take no care

[Lifted sums](lifted-sums.md) have replaced this design, and name the last commit that has it.

## The problem

A check must see the small terms that the answer's sums drop ([N51](../bugs/N51-hidden-bias-of-short-sums.md), [A3](../bugs/A3-probe-misses-sampled-care.md)). It screened each sum, and made it again with compensation if its terms spanned over 2^36.
Random states seldom need that. But a ground state's forbidden entries are noise beside its allowed ones, and so are the zeros of a circuit of plain gates. Their checks took 3 to 6 times as long as their answers.

## The decision

A fused multiply-add rounds without bias whenever its product has random digits around the sum's last place. So it is enough that no term is tiny.
The first check of a job of 10^8 flops or more changes the basis of each large sum by a random matrix of rank one, 2^-14 from the identity (`src/tensor/mixer.h`). The rows get it, and the operand its inverse.
That costs two multiply-adds for each number of the rows, about what the screen did, and every kernel then runs unchanged: generated, portable, sectors, panels and matrix products.

The price is a floor of noise, 2^-67 of the sum's largest factors, which overstates an error, unless a network is [tuned to it](../measurements/trials-against-the-quick-check.md). If two quick runs leave a doubt, or one leaves no hope, compensated runs begin afresh, with the same last margin.
Their first three margins are wider, so that both ways to pass together keep the odds of 1 in 1,000.

| option | why not |
|---|---|
| A random start value in the accumulator | After the first addition the accumulator is on the grid again, and drops a small term as before. Reasoned only, as are the next five. |
| Another order, or a random one | A term survives only if it comes before all large ones. With n of those, the check sees 1/(n + 1) of the loss: A3 again. |
| Horner's form, with ratios of the factors | One operation a term, and it keeps a small term after a large one. But it drops a small one before a large one, fails on zeros, and equal factors leave no random digits. |
| Rounding up or down at random | It counts every tiny term as half a last place. In a norm those have one sign, so the estimate would grow with the number of steps. |
| A faster careful kernel | Five operations a term at best, where mixing adds two for each row. |
| The same change of basis on the leaves, at no cost in the passes | It does not commute with diagonal gates, whose index lies on many tensors. |
| Mixing all terms of a sum together | Built first. It put noise into a sector that exact zeros forbid, and a strip in its odd sector took four runs. It also lost the sparse kernels. So the terms of each block of a matrix are now mixed by themselves. |

A job with a proved bound neither mixes nor takes care: its check looks only for faults and underflows, and its estimate is at least the bound.

## No audit beside a check

Large complex answers were audited as well as checked, a relic of the probe. Real ones never were. Now both are alike: the check shows a fault, and the audited runs after it find the node and replace the answer. `probe=True` brings the audit back.
So complex jobs may now also send 48 bits.

## Why some ordinary jobs took three to seven runs

| runs | cause | now |
|---|---|---|
| 7 | The running estimate takes a diagonal gauge for a cancellation, and only six checks could overrule it. | 3: [the loud run](../bugs/X5-check-shrinks-a-lost-sector.md) did. That [was withdrawn](../bugs/Z33-the-loud-run-vouched-for-a-repeated-loss.md), and it takes 8. |
| 3 or 4 | The first distance is above 1e-13, so a margin of 1,024 misses the tolerance. | The same count, but the second check is quick too. |
| 3 | Rounded splits are checked in pairs. | Unchanged. |

## Figures

Processor seconds of one thread without a cluster, the better of two, on a busy Xeon with AVX-512. Equal code differed by up to 20%. AVX2 was forced with `hwy::SetSupportedTargetsForTest`.
The named jobs are the small ones of `night --physical`.

| | before: unchecked, checked | now | checked over unchecked: before, now, and now with AVX2 |
|---|---|---|---|
| simple update, D = 4, 5 × 20 | 7.4, 32.0 | 4.8, 10.2 | 4.3, 2.1, 1.7 |
| `ground-d4` | 3.0, 16.8 | 2.8, 5.4 | 5.7, 1.9, 2.2 |
| `overlap-d3` | 3.3, 19.1 | 2.5, 5.1 | 5.7, 2.0, 2.4 |
| `quench-d4-cylinder` | 2.6, 11.9 | 1.4, 2.6 | 4.6, 1.9, 2.1 |
| `kicked-grid` | 1.3, 3.3 | 1.4, 2.7 | 2.6, 2.0, 2.1 |
| Clifford and T, 4 × 5 | 0.21, 0.77 | 0.25, 0.48 | 3.7, 1.9, 2.1 |
| plain circuit, 4 × 5 | 0.48, 2.3 | 0.51, 0.97 | 4.7, 1.9, 1.7 |
| plain circuit, 2 × 10 | 0.33, 2.5 | 0.41, 0.78 | 7.5, 1.9, 1.9 |
| half-filled circuit | 1.1, 2.3 | 1.4, 2.9 | 2.1, 2.0, 1.7 |
| U(1), D = 3 | 1.2, 2.5 | 1.5, 3.2 | 2.2, 2.1, 1.9 |
| U(1) × U(1), D = 4 | 0.76, 2.5 | 1.2, 2.5 | 3.3, 2.1, 2.2 |
| six complex matrices of 1,200 | 1.1, 2.9 | 1.4, 2.6 | 2.6, 1.9, 2.2 |

Each change by itself:

| change | gain |
|---|---|
| Mixing, with the audit still on | Checked: the state with D = 4 went from 32.0 s to 11.3, and the two plain circuits from 2.3 and 2.5 s to 1.1 and 0.8. Mixing itself takes 2 to 6% of a checked job. |
| No audit, and mixing by blocks, which were not timed apart | The plain circuit of 4 × 5 went from 2.2 times its answer to 1.9. |
| No care in the answer's long sums | The profile then showed half of a real state's time in careful sums of the *answer*, whose operands are lopsided. It already made long sums in stretches of 16, so that lopsided rows need no care, and the same holds for columns. Unchecked, 1.0 to 1.9 times as fast. |

The noise of a quick check is that of a compensated one: over eight seeds of `ipeps-d2`, the estimates' root mean squares were 3.8e-12 and 4.4e-12.

## Trials

No trial missed an error above the tolerance, or gave an estimate below its error.

| trials | errors above the tolerance | false alarms |
|---|---|---|
| 11 of each of 91 families, with quick checks forced at every size, before the terms were mixed by blocks | 205 | 14. The last release has five of them. Eight came from the loud run, [which was mended](../bugs/X5-check-shrinks-a-lost-sector.md), and the other is gone with default settings. |
| 176 of the blind spots and the biases | 44 | 3, as in the last release |
| 216 as samples | 47 | none |
| 165 hard ones, of 15 families | 138 | none |
| 30 with `--narrow`, of 5 families | 14 | none |

The whole default set was not run.

## Why it is off by default

The quick check was the default for an hour, and the physical night ran at 2.25 times the pace of a5aaf695 with it. [The trials](../measurements/trials-against-the-quick-check.md) then left one network that it passes with an error of 3e-10, and that a5aaf695 catches.
A cheaper check must see all that the dearer one sees, and [the probe](../bugs/A3-probe-misses-sampled-care.md) was withdrawn for networks as contrived. So it now needs `HARROW_QUICK_CHECKS=1`.

| option | why not |
|---|---|
| Keep it, and widen the assumption of [X5](../bugs/X5-check-shrinks-a-lost-sector.md) | X5's remainder is a hole that every release has had. This one would be new, and has a sure cure. |
| Mix only balanced operands | Built, above. A dead column defeats it, and `overlap-d3` took four times as long. |
| A share of mixing with a heavy tail, or drawn from a wide range | Reasoned only. With a Cauchy tail the logarithm of the sector has no downward drift, but it still wanders, and often ends far down. With a range, a network that is tuned to its top needs only more rounds. |
| Screen the answer's sums for results near the floor of mixing | Reasoned only. The decaying weights of real states cross that window all the time. |

The hole is a property of any check whose noise on some sum is far above that of a compensated one. The designs that remain have no such floor: screen the *answer's* sums for dropped terms, add small terms first, or make the careful sum in place of the plain one.
