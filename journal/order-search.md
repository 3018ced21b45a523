# The order search

`src/plan/order/` and `src/plan/make_plan.cc`. Figures come from `plan_search_perf` on shuffled
networks. Cost is log10 multiply-adds, width is log2 elements. The machine was busy throughout (a
load of 4 to 150 on 32 cores), so a timed budget bought less than a whole core. "Estimate" is the
search's own guess at seconds on 512 nodes of 64 MiB with 32 cores, not a measured run.

## The problem

A general planner gives `strip` a tree 100,000 times dearer than a sweep by hand, and a sweep is
poor on compact networks. The planner is not told which kind it has. It must also fit in about
8 MiB inside a node, and its time counts in the main job.

## What was built

Simplify. Then, in rounds of doubling effort, make a tree by a sweep, by bisection and greedily;
anneal each; slice it one prime factor at a time, annealing in between, until the work alone exceeds
the best time so far. Every stage is a candidate, so one loop decides between slicing, distributing
and both: a long network's first slice doubles its work and ends the loop. Up to three finalists of
different widths go to `lay_out`.

| network | budget, one thread | found | to beat |
|---|---|---|---|
| `strip` | 3 s | 12.240 / 26 | 12.28 / 26 |
| `deep` | 3 s | 11.131 / 25 | 11.15 / 25 |
| `compact` | 6 s | 10.160 / 27 | 10.16 / 27 |
| `compact`, 32 times smaller | 6 s | 10.248 / 22: 1.22 times the work | 1.4 times |
| `peps_cluster_r2_D10_a` | 10 s (ended after 0.1) | 11.166 / 27.6 | 11.17 |
| `cubic_6x6x10` | 10 s | 15.888 / 43 | 15.91 |
| `mps_mpo_L100_chi64_D5` | 10 s (ended after 0.3) | 7.973 / 13 | 7.97 |
| `jet_sycamore_m10` | 10 s | 9.803 / 26 | 9.81 |
| Sycamore m20 | 10 s | 18.070 / 52 | 18.1 |
| Sycamore m20, sliced to 2^30 | 20 s, 6 threads | 18.608 in 2^23 slices | 19.0 |

These are single runs with seed 0 and `objective=flops`. Seeds matter on the hard ones: unsliced
Sycamore m20 averaged 18.20 over six seeds at 2 s.

## Sweeps: four attempts

The first version passed `strip`, and we thought that sweeps were done. Then a 5 s search of the
night's honeycomb found a tree ten times faster than the default one. Estimates at default effort,
geometric mean of six seeds:

| sweep | honeycomb, D=2 | honeycomb cylinder | armchair | cylinder, D=3 |
|---|---|---|---|---|
| breadth first from a corner, then a beam search from the middle | 3.65 | 5.62 | 3.01 | 4.12 |
| the same from a spectral order | 1.23 | 2.46 | 2.37 | 4.12 |
| spectral, with kets and bras merged (2f8eab7) | 0.59 | 2.33 | 2.32 | 3.61 |
| merged, from a minimum cut, ties by distance from that cut | 0.43 | 2.34 | 2.21 | not rerun |

- A breadth-first front slants. On a honeycomb it must get worse for a whole row to straighten, which
  no narrow beam sees.
- We guessed that a minimum cut alone would cure that. It changed nothing (0.716 to 0.715). Printing
  the boundary along the sweep showed the beam *leaving* the good front near the ends: most moves tie,
  ties followed the spectral order, and that bends there. With ties broken by distance from the cut,
  the spectral order added nothing, and went in 506ca82. Only on a randomly diluted lattice may it have
  been better (1.13 against 1.62, where seeds differ as much).
- The same printout found a bug worth 30 times on some seeds: sweeping backwards, the beam took the
  far end's open tensors for neighbours, and left an island there.

**Merging ket with bra is not a simplification.** For D=2 it costs the same and saves a bit of width.
For D=3 it is 81 multiply-adds an element against 36. So sweeps are found on merged pairs, annealing
parts them where that pays, and both versions are candidates.

## Other choices

**Sparse legs, not bitsets** (bitsets only reasoned about: 8,000 nodes of 1 KB are the whole
allowance). A rotation is weighed with one pass over two leg lists, because its two steps together
sum the same indices as before. All of `make_plan`, layout included, grew the process by 5.2 MiB on
`strip` and 3.7 MiB on `deep`. A tree wider than 2^120 is never built.

**Our own bisection, not METIS.** Debian's METIS installs handlers for SIGTERM and SIGABRT that
`longjmp`, and uses `rand()` (seen in the library's code; its cuts were not measured). Neither belongs
in a node. Plain Fiduccia-Mattheyses passes are 160 lines and take hyper-indices as they are. Bisection
started the winners of `compact` and of both Sycamore circuits above.

**Effort is counted, not timed,** unless the user gives a budget. Forty plannings on an overloaded
host would otherwise get only their first round. A seed also gives the same plan every time. The
price is that planning takes longer there, up to the 60 s limit.

**Compact networks get more than a tenth** of their run time when that is short: 2% of the run's
core-seconds, up to 0.5 s. Planning takes one core and the run takes all. With this and more patience,
the estimate for `jet_sycamore_m10` on 32 nodes fell from 0.30 s to 0.11 s (24 seeds).

**Trees that seem too wide are laid out anyway.** A tensor that lives only inside a phase is never
whole, so `strip` with bonds of 3 (width 26.4, 1.3 GiB) fits 8 nodes of 128 MiB.

## What did not help

- **Ordering a stem's gates by light cones** in the search (b50e562, removed in 60b2df7). The layout
  stage does it too, and knows the blocks. `deep` was predicted at 1.92 s and 39 exchanges with both,
  and 1.88 s and 33 with the layout's alone.
- **Tuning the annealer.** Over the night's eight compact jobs and three seeds the estimate was 2.90 s.
  Starting temperatures from 0.3 to 1.2, the width penalty, the trading rate and more reheating gave
  2.6 to 3.3, which is within the noise. Judging a rotation against the whole tree's work gave 3.1 to
  3.3. Slicing further before reheating gave 2.7 to 2.9. Only effort helped: 2.10 s with five times as much.

## A bug to remember

With a given path, each new slice was followed by a trade that could drop it again, so a chain of
matrices looped until the 60 s limit. We first blamed the budget, and changed the wrong thing. The loop
now checks that the number of slices grows.

## Open

- The night's compact jobs would run about 30% faster after 2 s more of search each. A cache of plans,
  or searching on while a job is queued, would get that for nothing.
- Irregular long networks: a diluted strip ends 2 to 3 times dearer than a 6 s search finds.
- The estimate knows exchanges only as a share of the work, so the search does not prefer a tree
  for needing fewer.
