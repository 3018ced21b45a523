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
price is that planning takes longer there, up to the 60 s limit. (Both were refined later; see below.)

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

## The budget of a job that only just fits

A strip of 11 × 20 on seven nodes of 64 MiB runs in 1.5 s, but was planned for 18 s. Its whole tree seemed a
little too wide, so the budget was a tenth of the time of the best tree that surely fitted, which was sliced
to hundreds of times the work. The budget now follows the faster of the two: 0.2 to 0.5 s on four seeds, for
plans of 1.6 to 1.8 s. Five other jobs got the same plans as before.

## A bug to remember

With a given path, each new slice was followed by a trade that could drop it again, so a chain of
matrices looped until the 60 s limit. We first blamed the budget, and changed the wrong thing. The loop
now checks that the number of slices grows.

## Second round: what the engine pays, and how long to search

Figures here are *predicted* core-seconds after layout (`plan_search_perf whole=1`) on 512 nodes of
64 MiB with 32 cores, summed over a family of the night. Planning is measured CPU time. Compact jobs are
means of four seeds and differ by about 3% between sets of seeds; the others are one seed. "Diluted" is
three 14 × 140 strips with 15% of their bonds missing, three seeds each; one bad seed moves it by a third.

| | compact | deep | lattices | planning | in all | diluted (planning) |
|---|---|---|---|---|---|---|
| before | 755 | 780 | 1,815 | 17 | 3,366 | 360 (5.6) |
| steps charged for passes and exchanges | 758 | 774 | 1,801 | 19 | 3,351 | 358 (5.6) |
| **and a longer search when the cluster is busy** | 654 | 761 | 1,802 | 36 | **3,253** | 268 (10.7) |

**Exchanges in the score.** A step of a stem is charged for sending its tensor in proportion to the bits
that it sums, and a multiply for its three tensors and its panels. The night's traffic fell from 860 to
800 GiB, and to 763 with the longer search, but its time hardly moved. We had hoped for much more. On a
lattice the sweep fixes the traffic, and on a deep circuit the layout's reordering does.

| a rotation is charged for exchanging | compact (6 seeds) | deep (2 seeds) |
|---|---|---|
| not at all | 755 | 773 |
| **one send for 200 bits summed** | 736 | 771 |
| one for 64 bits | 744 | 792, with 14% more flops |

The finalists' estimates showed that gangs lose about three times what their bytes alone take. Without
that factor, compact jobs went to gangs of 50 to 80 where slices on single nodes were faster.

**Fewer, fatter steps do not pay.** Charging 0.3, 1.5 and 8 multiply-adds for each element of a step gave
trees of 81, 69 and 101 GFlop for a small deep circuit. They were predicted at 2.35, 2.15 and 2.51 s, and
took 2.6, 3.1 and 2.9 s of CPU, planning included (0.06, 0.45 and 0.70 s by the clock; single runs at a
load over 100). A lattice did not gain either. The optimum is flat, so the weight stayed.

**A mistake:** operands up to 2^14 elements were scored as fused, which seemed to gain 9% on compact jobs
over three seeds. That did not hold with more, and three lattices became 18% slower. It is 2^12 again.

**Effort.** Two more seconds of search cost a lone job more than they save, but cost a job in a queue
almost nothing. So a node that sees several unfinished jobs allows 2% of the run's core-seconds, up to
2 s, for any network. Regular lattices converge early and do not use it. The price is that a seed alone
no longer fixes the plan of a large job on a cluster. At up to 1.5 s, compact jobs gave 689 to 722 with
more trades, more reheating, shorter rounds or longer repairs: noise again. The best of them (warmer and
longer repairs) was kept because it also sent least.

**Diluted strips** (327 to 339 at the time): many narrow beams instead of one wide gave 508 to 610;
horizons of 4,000 and 64,000, and four times the memory for the beam, 326; a first beam of 32, 486; more
reheating, 359 to 401. Only effort helped.

**Against sweeps by hand,** row by row, in cost / width, at default effort (with the stronger charge above):

| | by hand | found |
|---|---|---|
| cylinder | 11.54 / 25 | 11.50 / 24 |
| triangular, and its cylinder | 12.26 / 27, 11.59 / 25 | 11.12 / 23, 11.59 / 25 |
| kagome, and its cylinder | 11.52 / 25, 11.38 / 25 | 10.97 / 22, 11.34 / 24 |
| honeycomb, and its cylinder | 11.06 / 24, 11.66 / 26 | 10.48 / 24, 10.77 / 22 |
| hyper-indices: kagome, Ising, triangular Ising | 11.25 / 24, 10.97 / 24, 10.62 / 23 | 11.05 / 24, 10.78 / 24, 10.40 / 23 |
| bonds of 2, 3 and 4 at random | 12.45 / 31.8 | 12.10 / 29.3 |

The first table's targets still hold: 12.240, 11.135, 10.160, 10.256, 11.166, 15.888, 7.973 and 9.809, and
for Sycamore m20 in 10 s, 18.03 on two threads and 18.74 sliced on five.

## Clocks

A budget from the user was pure clock time, and under heavy load half a second once gave a plan 1,000
times dearer. With a microsecond, `strip --small` was refused as needing 1 TiB. Now the first round always
finishes (11.284 against 11.280), and a budget lasts until it has bought a quarter of itself in counted
effort: at a load near 200, 6 s took 9.2.

The 60 s limit used to bind only the search. Now that ends at 45 s, and from 52.5 s a layout takes the
first program that fits and slices in doubling strides. A hopeless 60 × 66 lattice is refused after 46 s.
A node that may have to plan twice, for absent nodes too, gives each attempt half.

`min_slices` beyond what the indices allow is refused. It used to give fewer slices without a word.

A lattice of 1.3 GiB on a real cluster of 6 nodes of 64 MiB ran as 24 slices on gangs of 3, and matched
its reference.

## Later

The sweeps described here failed on holes, necks and open indices. [Their successor](planner-cliffs.md) also changed the clocks
and the refusals.

## Open

- The last layouts cannot be interrupted, so the ceiling holds only while those take under 7 s.
