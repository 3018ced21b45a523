# Passes in sectors, against their roofline

*[Generated kernels and chosen tiles](sector-kernels.md) came later.*

**The problem.** Passes in sectors ran at about 10 GFlop/s a core, where dense ones reach 40 to 50. Since large real norms [use the mirror](mirror-for-speed.md), they matter to three nights.
The aim was half the processor time. **It was missed:** jobs are 1.1 to 1.6 times as fast unchecked, and mostly 1.3 to 1.8 times checked.

All times are processor seconds on a shared Sapphire Rapids with two threads a core, whose load was 35 to 160 on 32 threads. Equal runs differed by up to 40%. Figures are from single runs unless it says otherwise.
Every answer was compared with its reference, and none was off by more than 1e-13. The jobs are from the symmetric and the physical night:

| name here | job |
|---|---|
| U(1) | `lattice-08`: complex, D=3, 7 × 63 |
| U(1), D=5 | `lattice-10`: complex, 4 × 175, with small blocks |
| U(1), D=4 | `lattice-00`: complex, 6 wide |
| U(1)×U(1) | `lattice-02` |
| Z2 | `lattice-03`: real, D=2, a cylinder of 11 × 43 |
| circuit | `deep-01`: 25 half-filled qubits |

## The roofline

One thread gave 80 GFlop/s of multiply-adds with AVX-512, and about half with AVX2. From memory it read 7.7 GB/s. It wrote 3.5 GB/s, or 9.6 past the caches.
U(1) does 154 GFlop, which takes 1.9 s. Its passes read and write about 12 GB each way, which takes 3 s if all of it is requested ahead. So the roof of its passes is about 3 s if the two overlap, and 5 s if not. They took 11.3 s, and now about 8.

This is where whole jobs spent their time before, unchecked, on 24 nodes of 64 MiB:

| | products | copies | walks | weighing | slabs | tables, `malloc` | system | the rest | all |
|---|---|---|---|---|---|---|---|---|---|
| U(1) | 4.9 | 4.9 | 1.0 | 0.6 | 0.7 | 1.5 | 1.9 | 2.3 | 17.7 |
| Z2 | 6.4 | 5.7 | 3.6 | 1.5 | 1.0 | 1.9 | 3.0 | 4.3 | 27.3 |
| circuit | 3.1 | 2.7 | 1.3 | 0.3 | 0 | 1.3 | 0.9 | 1.8 | 11.4 |
| `ground-d4` | 11.3 | 3.5 | 0.6 | 1.1 | 0.3 | 1.6 | 2.7 | 5.0 | 26.1 |
| U(1), D=5 | 2.7 | 2.3 | 1.0 | 0.6 | 2.8 | 4.6 | 4.1 | 7.4 | 25.5 |
| U(1)×U(1) | 0.8 | 0.7 | 0.3 | 0.1 | 0 | 0.8 | 0.6 | 1.7 | 4.9 |

The last three kinds of work are a third to two thirds of each job, and no pass can shorten them. To halve U(1), its passes would have to be at their roof.

## The changes

| change | gain by itself |
|---|---|
| **Legs are ordered for both passes** (`leg_order.h`). In the order of their next use, a block's few spectators came last, and gave runs of one to three lanes. Each run took a walk through thousands of rows. | Copies and walks: Z2 9.2 s to 3.8, the circuit 4.0 to 2.4, U(1) 5.9 to 4.5, `ground-d4` 4.1 to 3.0, U(1) with D=5 none. |
| **Slabs look their sizes up** in a table, without a branch. | 2.8 s to 1.0 for D=5, and half for U(1) and Z2. |
| **Lines are requested during the steps** (`line_requests.h`). This had [lost before](sector-tiles.md), when listing them took a walk of its own. Now a tile's places are listed once, early. | Products and copies of small jobs in one process: U(1) with D=4 3.4 s to 2.5, Z2 1.6 to 1.35, the circuit 0.51 to 0.43. None for U(1), or for a fermionic lattice with long runs. |
| **One kernel for a whole step** (`step_kernel.h`). It reads rows through their table for any number of terms, so long sums and weighed tiles need no copy. | Products of `ground-d4`: 11.3 s to 9.8, which includes waiting for the requests. Nothing for sums of up to 8 terms. |
| **That kernel [lifts a check's sums](lifted-sums.md).** A chunk is screened once, and complex numbers with random phases take three operations a term. | Not timed apart from lifting itself. Checked over unchecked for `ground-d4`: 6.3 before, and 2.2 now. |
| Sectors take turns, in rounds of 256 KiB, so that a line of several sectors is fetched once. Squares are summed while gathering. A tile with a heavy input is weighed at once, and not made twice. | Not timed apart. Weighing and measuring of U(1) fell from 0.8 s to 0.3, and of `ground-d4` from 1.3 to 0.6. |

The kernel alone, in GFlop/s, on a chunk of 512 rows. Shapes are terms × columns, and the best of seven tries counts.

| | real 8 × 8 | 16 × 32 | 5 × 5 | complex 1 × 1 | 3 × 3 | 4 × 8 | 22 × 36 |
|---|---|---|---|---|---|---|---|
| AVX-512 | 62 | 72 | 46 | 18 | 52 | 65 | 68 |
| lifted | 29 | 40 | 30 | 17 | 39 | 41 | 45 |
| AVX2 | 37 | 41 | 28 | 17 | 36 | 39 | 39 |
| lifted | 19 | 19 | 18 | 15 | 22 | 23 | 22 |

So it is at three quarters of the roof or more, but for the smallest shapes, which only load and store. **Kernels were therefore not generated.** In jobs it gave 26 to 41, beside a busy second thread and with its spare lanes.

## Where it stands

Before and after, side by side. "After" also has that hour's changes to dense passes and to the check. First full jobs, as the time of all 24 nodes:

| | unchecked | gain | checked | gain |
|---|---|---|---|---|
| U(1) | 17.3, 13.4 | 1.3 | 36.8, 27.5 | 1.3 |
| Z2 | 25.2, 16.3 | 1.5 | 48.3, 33.4 | 1.4 |
| circuit | 8.6, 7.6 | 1.1 | 17.4, 12.9 | 1.4 |
| `ground-d4` | 21.3, 18.8 | 1.1 | 134.8, 41.3 | 3.3 |
| U(1)×U(1) | 4.7, 5.6 | 0.8 | 10.5, 7.5 | 1.4 |

The two builds drifted apart during these runs, so the short last job met different loads. Then the gains of small jobs in one process, with planning, from the better of two runs:

| | AVX-512, unchecked | checked | AVX2, unchecked | checked |
|---|---|---|---|---|
| U(1) | 1.5 | 1.3 | 1.4 | 1.6 |
| U(1), D=4 | 1.6 | 1.6 | 1.5 | 1.7 |
| Z2 | 1.4 | 1.8 | 1.6 | 1.8 |
| circuit | 1.5 | 1.8 | 1.3 | 1.7 |
| U(1)×U(1) | 1.1 | 2.2 | 1.6 | 2.9 |

AVX2 ran on the same processor. On a Zen 3, whose L2 cache is a quarter as large, requests may gain less.

## The mirror's threshold stays

These are the dense plan's work over the mirror's, on 24 nodes. The prediction is for the night's 512.

| job | predicted | measured |
|---|---|---|
| `ground-d4`, checked | 1.5 | 1.5 (60.8 s and 39.8) |
| `ground-d3-cylinder`, unchecked | 1.1 | 0.8 (36.4 s and 45.6): the mirror sent 26 GB, against 16 |
| `ipeps-d2`, checked | 0.8 | 1.1 (35.8 s and 32.5) |

The model no longer flatters the mirror, but it errs by a third either way. A threshold below 1.25 would have added only the second job, which loses. The rates were left too.

**`ground-d2` had no mirror because its one sweep of sites was drawn badly:** four times too wide, and twice the work of other draws. A large norm now draws up to four.
That gives `ground-d2` a mirrored layout, but with 80% of the dense flops, on 128 nodes in place of 59, and with no predicted gain. It stays dense. Complex norms in the real form were not tried again.

## Small tiles before slices

No cut can have a leg of the next pass, so large tiles can leave too few states for enough blocks. On 16 nodes, the small U(1) job with D=4 was therefore sliced: 1,460 GFlop and 93 s, checked.
A job that does not fit now tries tiles of 2^12 states first. That one then fits whole, and takes 110 GFlop and 33 s.

## What lost

| attempt | result |
|---|---|
| Sums in registers for all shapes, with the number of terms known only at run time, and fixed shapes up to 3 × 3 | Products of U(1) took 6.0 s with the requests, against 5.1 without them. The compiler spent more instructions on addresses than on 4 terms. Up to 8 terms now stay in registers. |
| Matrices packed by term, with blocks of 3 groups and 8 columns | Real 8 × 8: 56 GFlop/s against 62; 16 × 32: 74 against 72; with AVX2 31 against 37. It never left a scratch copy. |
| Chunks of 300 rows | From 9% faster to 11% slower, on five jobs. |
| Tiles of 2^12 states | Z2 on 16 nodes 7.4 s against 9.2; U(1) 4.3 against 4.0. |
| Sweeping a norm's sites in the order in which the best dense order takes their kets | More work than that order itself, in `ground-d2`: 4.3e11 against 3.6e11. Fresh draws have 2.7e11. |
| No cost for long sums in the model | `quench-d4-cylinder` got a layout with 14% more predicted work, on 32 nodes in place of 11. |

## What remains

1. The tile's size should be searched for each job, with the blocks. Z2 gains from small tiles: its blocks have 18 lanes in a sector, which fill three tiles of 8.
2. Tables are built by every member, for every phase and run: 15% of U(1) with D=5. Sharing them needs bases in a normal form.
3. A phase's passes could run on a few states of the hand at a time, so that the tensor between them stays in the L2 cache.
4. Three multiplications for complex sums of 8 terms or more.
