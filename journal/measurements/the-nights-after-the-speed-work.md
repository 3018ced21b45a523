# The nights on one host, around the speed work of format 10

The work on the heavy night changed plans, the sizes of gangs and the dealing of blocks for separate hosts. The nights on one host must be no slower for it than at `37f04efe`.
Figures are correct jobs an hour, from three runs of each commit in alternation.

## Before the speed work

`80435a70` has the fixes of format 10, and none of the speed work. All 480 answers were right.

| `bench/run ...` | `37f04efe` | `80435a70` | ratio of medians |
|---|---|---|---|
| `night --symmetric --at-once` | 2,203, 2,316, 2,633 | 2,219, 2,649, 2,650 | 1.14 |
| `night --small` | 3,654, 3,911, 4,278 | 3,607, 4,067, 4,279 | 1.04 |

The ranges overlap almost wholly, so neither ratio shows a gain, and no cost shows.

## After it

`a3c52958` was timed on 32 virtual cores of an AMD EPYC, with seed 0 and three kills in each night. One run is the six commands below, in turn, each commit with its own `bench/`.
All 1,200 answers of the nights were right, to 9e-14, and both commits ran as many jobs once, twice and three times. The columns are in the order of the runs.

| `bench/run ...` | 1: `37f04efe` | 2: `a3c52958` | 3: `37f04efe` | 4: `a3c52958` | 5: `37f04efe` | 6: `a3c52958` | ratio of medians | of the best runs |
|---|---|---|---|---|---|---|---|---|
| `night --small --at-once` | 3,531 | 3,955 | 3,943 | 4,061 | 2,817 | 4,259 | 1.15 | 1.08 |
| `night --real --small --at-once` | 6,739 | 6,165 | 7,151 | 7,219 | 4,753 | 7,177 | 1.06 | 1.01 |
| `night --plain --at-once` | 1,145 | 1,215 | 1,327 | 1,131 | 849 | 1,383 | 1.06 | 1.04 |
| `night --symmetric --at-once` | 2,423 | 2,591 | 2,765 | 1,623 | 2,170 | 2,961 | 1.07 | 1.07 |
| `night --physical --at-once` | 1,615 | 1,766 | 1,840 | 1,006 | 1,877 | 1,877 | 0.96 | 1.00 |
| `tiny --seconds 3`, jobs a second | 164 | 182 | 177 | 104 | 184 | 177 | 1.00 | 0.99 |
| the same, median ms of a job alone | 52 | 44 | 44 | 71 | 43 | 43 | 1.00 | 1.00 |
| seconds of the whole run | 428 | 404 | 381 | 518 | 497 | 372 | 0.94 | 0.98 |
| processor seconds | 11,720 | 10,995 | 10,393 | 12,497 | 12,792 | 10,010 | 0.94 | 0.96 |
| seconds that the cores waited for their host | 43 | 8 | 4 | 1,726 | 860 | 3 | | |

No night is slower beyond its noise. Only the physical night's median is lower, by 4%, and it lies inside the range of `37f04efe`.
The noise is large: other tenants took the host's cores during runs 4 and 5, which hold most of each commit's worst figures. The waiting was measured for whole runs, so that it explains run 4's slow symmetric and physical nights is an inference.
Runs 3 and 6 were the quietest, and differ by 0 to 8% in favour of `a3c52958`. So no gain is claimed, and a cost of a few percent is not ruled out.

Not timed:

- The standard and the real night at full size, which would have about doubled a run's time.
- The changes after `a3c52958`. They include the rule for when a gang grows (`6849df63`), the price of a move of blocks (`24125811`), the early look for an overdue checkpoint (`c03bcf6d`), the lending of planners (`bc01ac19`), the order in which a stem in sectors sweeps its ends (`ccc70811`), and the search for the rival of a proof (`424ecd32`).

## One job that asks for more nodes

The plain night's `lattice-03` now asks for 32 nodes, where it asked for 15. It was timed alone, with `night --plain --job lattice-03 --nodes 64 --at-once`, on four cores of a machine that had other work. All six answers were right.

| | `37f04efe` | `24125811` |
|---|---|---|
| seconds, in the order of the runs | 16.1, 18.2, 16.8 | 15.0, 16.7, 12.4 |

So the job is no slower by itself. This does not show what its nodes cost the other jobs of a night.
