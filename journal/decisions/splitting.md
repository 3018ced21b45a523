# Splitting gates of low rank

*A split that rounds is now checked [in another way](checked-splits.md) than this entry describes.*

## The problem

The night's eight compact circuits were planned at 19.4 TFlop and 65 GiB sent, about a sixth of the night's predicted CPU
time ([the table](cheaper-plans.md)). A longer search spends what it saves (sharing.md). But a CZ, a CNOT or an iSWAP
has rank 2, in any gauge, when its axes are parted the right way. A cut through such a gate is half as wide as one around it.

We first split the structures by hand, and planned them for a busy cluster of 512 nodes of 64 MiB:

| TFlop, planned | `compact-00` | `-01` | `-02` | `-07` | `deep-00` | `-04` | `-09` | `-11` |
|---|---|---|---|---|---|---|---|---|
| whole | 5.15 | 3.94 | 2.41 | 0.81 | 1.09 | 2.00 | 3.02 | 0.56 |
| split | 0.050 | 0.019 | 0.023 | 0.012 | 1.12 | 2.11 | 3.22 | 0.63 |

So it is worth 70 to 200 times on a shallow circuit, and nothing on a deep one, whose narrowest cut crosses no gate.

As built, by `harrow run` with two threads on a busy Xeon, in CPU seconds, one run each. Planning and the second run are included:

| | `compact-05` | `-06` | `-07` |
|---|---|---|---|
| `--whole-tensors` | 17.6 | 17.6 | 15.5 |
| split | 1.1 | 0.4 | 0.6 |

All eight together now do 0.31 TFlop.

**This changes what the benchmark's share of the limit means.** Its flop counts are frozen, and are those of whole tensors.
`night` now counts about 15 TFlop of its 100 that are not done, and `compact` nearly all of its own. Jobs an hour are
real, for these networks; generic gates have full rank and gain nothing. `bench/run --whole-tensors` measures without it.

## Is it exact?

In the gates' own basis, yes. In the night's gauges the third singular value is 4e-16 of the first, so the split is a rounding
of the input. We hesitated over that, since Harrow truncates nothing, and kept it under the rules of
[docs/accuracy.md](../../docs/accuracy.md#circuits). Only the chosen options were built:

- **Entry by entry, not by singular values**, which would drop the 1e-20 of diag(1, 1e-20). Elimination in long double proposes
  factors, and a separate test judges them as rounded. One factor is made of the tensor's own rows, so CZ, CNOT and controlled
  phases come out exact. We feared that this gauge, which is not unitary, would cost digits; the eight jobs are right to 2.2e-14.
- **A second run, always,** if any split was rounded. The job is far cheaper anyway.
- **Equal gates are rounded alike**, so their errors add, while the second run's random moves add in quadrature. The estimate is
  multiplied by the ratio of the two: 14 on the night's circuits.
- **Cancellation on both sides of one gate** was the hole that we nearly left. If each half loses four digits, the split network
  loses four, and the second run says so. But what was rounded away meets both, and costs eight. So the estimate also has a term
  in its own square.
- **With `verify=True`, in real networks and in suspect ones, only exact splits.** There the documents promise to see every loss.

Narrow complex networks against long double, each beside a wide circuit of CZ gates that makes splitting pay
(the families of `tests/test_splitting.py`, and two more). A miss and a false alarm are as in error-estimates.md.

| family | trials | misses | false alarms | largest error | estimate / error, least and median |
|---|---|---|---|---|---|
| 4,000 equal gates | 20 | 0/0 | 0/20 | 4.3e-13 | 6.6, 22 |
| the same, 1e-16 to 6e-16 away from rank 2 | 20 | 0/0 | 0/20 | 1.2e-12 | 3.2, 16 |
| diagonal gauges from 1e-12 to 1e12 | 20 | 0/0 | 0/20 | 6.8e-15 | 8.3, 41 |
| 0 to 14 digits lost on both sides of one gate | 60 | 0/25 | 0/25 | 1.3e-3 | 0.18, 3.2 |
| a second eigenvector of 200 equal gates | 40 | 0/19 | 0/16 | 1.8e-2 | 1.1, 16 |

No error above 1e-10 had an estimate below it.

**The price is a higher estimate:** 5e-13 to 1.1e-12 on the night's circuits, where whole tensors give about 2e-14. An amplitude about
40 times smaller than is typical may so raise `Inexact` though it is right (calculated). Running such a job again with whole
tensors, unasked, would be better, and is not built.

## What an independent check found

- **A wrong answer with no alarm.** Let both halves of a gate give nothing to one term of a sum, and weigh that term by 1e12 later. The
  error was 1.9e-5 and the estimate 5e-14: moving the halves shows only in second order, and the running estimate does not follow
  single entries. Whole tensors raised `Inexact`, through the rehearsal, the one look that we had left out for want of a path. It now
  runs on the rough order of the whole network. The looks also come after the search now, so deep circuits skip them.
- **"Exact" meant within 2^-62**, so an entry could have lost a term of 1e-20 that its factors still had, even with `verify=True`.
  A real network built on that was wrong by 1.9e-6, with an estimate of 3e-14. Now exact means that no product or sum was rounded.
- **A tolerance of 1e-13 raised a false alarm** on a plain circuit, at 3.5e-13 where whole tensors give 1e-14. Below the usual
  tolerance, splits must now be exact.

Nothing came of 300 random networks against long double, with repeated, shared and open indices, sizes of 1 and 3, zero tensors, nearly
low ranks and scales from 2^-1060 to 2^1015: no false alarm, and errors of at most 3e-15.

## When to split

Planning both networks in full would never choose wrongly, but doubles the planning of the deep circuits for nothing. The
search's first round, by flops, tells the two kinds apart at once: it gave 23 to 680 times fewer flops on four compact circuits,
and 20 to 1,100 times *more* on three deep ones. So a network was split if that round found 8 times fewer, and only one is planned.
Every order of the whole network is one of the split network too. The plan cache is keyed by the structure that is planned, so
it needed no change.

**That margin was a cliff, and is gone.** A profile of `night --plain` showed one circuit doing 17.8 TFlop, a quarter of the half night that was run.
Its rough orders had 5.0e12 flops whole and 6.7e11 split, a ratio of 7.4, so it stayed whole. The rough order of a split network is poor,
and the full search then finds another factor of 6 to 20. The two mistakes are not alike: a needless split of a deep circuit costs about a tenth. Now any gain will do.

| TFlop of one run | `compact-00` | `-05` | `-07` | `deep-00` | `-04` |
|---|---|---|---|---|---|
| rough order, whole over split | 7.4 | 3.8 | 1.6 | 0.88 | 0.88 |
| planned, with the margin | 5.2 to 8.9 | 1.4 | 1.0 | 1.07 | 1.77 |
| planned, without | 0.08 to 0.11 | 0.01 to 0.05 | 0.03 | the same | the same |

Deciding takes 0.05 CPU s for a compact job, 0.12 to 0.19 for a deep one and at most 0.09 for a lattice, in under 4.4 MiB.
The forecast sees no values, so it predicts the whole network, as does `harrow plan` if it is given only the structure.
