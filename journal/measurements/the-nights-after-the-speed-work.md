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

There are no figures yet, so it is not shown that these nights are no slower.

## One job that asks for more nodes

The plain night's `lattice-03` now asks for 32 nodes, where it asked for 15. It was timed alone, with `night --plain --job lattice-03 --nodes 64 --at-once`, on four cores of a machine that had other work. All six answers were right.

| | `37f04efe` | `24125811` |
|---|---|---|
| seconds, in the order of the runs | 16.1, 18.2, 16.8 | 15.0, 16.7, 12.4 |

So the job is no slower by itself. This does not show what its nodes cost the other jobs of a night.
