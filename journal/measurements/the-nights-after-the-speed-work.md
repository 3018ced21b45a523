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
