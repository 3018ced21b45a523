# Generated kernels and chosen tiles for sectors

**The problem.** With AVX2, `night --symmetric --at-once` was 1.6 times as fast as a5aaf695, against an aim of 2. Its 22 jobs in sectors are about a third of its work.

## How it was measured

`plan_sector_replay_perf` plans a job for a sixteenth of the night's cluster, and replays blocks of twelve sampled phases from cold memory. Its figures are processor seconds for one run of the whole job, without the exchanges.
The machine was a shared Sapphire Rapids with two threads a core, whose load was 45 to 60. So the variants took turns on one core, and equal code then agreed within about 3%. Figures from different tables cannot be compared.
AVX2 was forced on that processor. **Nothing here was timed on a Zen 3.**

**The jobs in sectors became 1.28 times as fast with AVX2.** By their share, that is about 7% of the night, which was not timed for this entry. The search for a cause also found that the physical night had lost its mirrors.

## The roofline

Beside its busy second thread, a core gave 29 GFlop/s of multiply-adds with AVX2, and reads about 8 GB/s from memory. Shares are of the replay's time after the changes.

| class | job | GFlop/s of the answer, before and after | products | moving tiles, with their addresses | screening, measuring, weighing | images |
|---|---|---|---|---|---|---|
| Z2, merged sites | `lattice-01` | 11.6, 13.3 | 55% | 24% | 10% | none |
| U(1), D=4, complex | `lattice-00` | 12.2, 14.0 | 66% | 15% | 4% | 4% |
| U(1), D=6, small blocks | `lattice-11` | 5.7, 6.0 | 35% | 47% | 3% | 5% |
| half-filled circuit | `deep-09` | 6.5, 9.8 | 61% | 22% | 3% | none |
| real state, by its mirror | `ground-d3` | 12.3, 14.8 | 63% | 20% | 8% | 4% |

The products themselves run at 55 to 85% of that limit, and also wait for the lines that they request. So copies that cost nothing would give most jobs 1.2 to 1.3 times, and twice the speed needs fewer flops or fewer runs.

## The changes

Each ratio is for the answer and its check together, unless it gives them apart.

| change | gain by itself |
|---|---|
| **Kernels are generated** (`product_kernel.h`). The portable one took 220 instructions for 64 multiply-adds of an 8 × 8 product, and this takes about 140. [We had ruled them out](sector-passes.md) because the portable kernel alone was near the limit. But two threads share a core's decoders. | 1.03 to 1.15, and 1.14 for real Z2 and D=4. With AVX-512 0.95 to 1.02. |
| One cursor goes from product to product, and a kernel is found by a key in a register. Building the key in memory had stalled each call. A sum of one term is not lifted. `Lift` divides two at a time. | Together with the row above: 1.04 to 1.15. The circuit's check gained 1.27, against 1.12 from the kernels alone. |
| **Gathering** takes one multiplication for the scale, and one fused square, in place of six operations. | 1.00 to 1.06 |
| **The tile's size is chosen for each job** (`lay_out.cc`). The limit had counted dense states, so U(1) with D=5 had tiles of 84 rows. The cost model already ranked the sizes nearly as the replay did. | `lattice-10` 1.5, `lattice-13` 1.4, `deep-09` 1.25, `lattice-03` and `ground-d2-ising` 1.12. Those last three also build a quarter or a third of the tables. Most jobs keep their plan. Planning takes up to 0.4 s longer, and 0.8 s for `lattice-02`, which gains nothing. |
| **Small tiles take in spectators** (`leg_order.h`). A circuit has a few passes of one gate, whose tiles had 6 rows. | `deep-01` 1.21, `deep-09` 1.17. Nothing for lattices. Filling to 400 rows was no better than to 100. |

All together, with the seconds of the answer and its check:

| job | before | after | gain |
|---|---|---|---|
| `lattice-00` | 41.3 | 37.1 | 1.11 |
| `lattice-01` | 54.6 | 48.6 | 1.12 |
| `lattice-03` | 30.8 | 21.6 | 1.42 |
| `lattice-08` | 33.9 | 30.9 | 1.10 |
| `lattice-10` | 21.9 | 13.8 | 1.58 |
| `lattice-13` | 11.4 | 6.5 | 1.75 |
| nine other lattices | 46.2 | 42.2 | 1.09 |
| `deep-01`, `-05`, `-09`, `-11` | 19.5, 23.6, 54.8, 7.3 | 13.3, 19.3, 32.3, 6.0 | 1.47, 1.22, 1.69, 1.22 |
| `ground-d2-ising`, `ground-d3`, `ground-d4`, `quench-d4` | 56.7, 92.7, 50.5, 151.5 | 44.1, 78.3, 44.5, 137.5 | 1.29, 1.18, 1.14, 1.10 |

The replay's numbers are random, so its checks mostly screen their rows where real states lift them.

Two clusters of 24 nodes then ran seven full jobs side by side, checked: `lattice-02`, `-03`, `-09`, `-10` and `-13`, `deep-01` and `deep-05`. With planning and exchanges, their nodes took 207 processor seconds before and 167 after, a gain of 1.24. All answers were right.

## The mirror on a busy cluster

In a physical night, `ground-d3` and `ground-d4` did their dense flops, though `harrow plan` gave them [their mirrors](mirror-for-speed.md). With six jobs or more, a plan is shaped for a sixteenth of the cores, and then predicted for all of them.
A plan that insists on its symmetry returned before that second step. So the mirror of `ground-d3` seemed to take 13.6 s against 2.0 s dense, where it takes 1.0 s. Few jobs of a night got their mirror.

Those two real states, checked, on 20 nodes with AVX2, take 182 s of computing by their mirrors, and 295 s dense. `ground-d3-cylinder`, `quench-d4` and `ipeps-d4` had the same fault.

## What lost

| attempt | result |
|---|---|
| "Skip the empty half of a sector tile's rows", with AVX2. Tiles of U(1) use 92% of their lanes. | 0.99 to 1.04, within the noise. Reverted. |
| No streaming stores where images are made, which read the slabs again | `lattice-03` lost 7%, and no job gained. |
| Chunks for tiles from 600 rows, not 2,400; and chunks of 300 rows | Up to 6% and 12% slower. |
| No zeros after the entries of a block between two passes | Under 1%. |
| Rejecting large tiles if any has over 8,192 rows | A few passes at a lattice's ends then barred `lattice-13`. The mean now counts. |
| Trying other tiles for jobs of under a second | Planning took what they gained. |
| A mirror for `lattice-01` and `lattice-07` | Not built. Their sites come merged, with weights on the merged bonds that differ between ket and bra, so they are no norms. |

## What was checked

Generated plain sums have the portable kernel's bits for every length and ten widths, and the lifted ones pass the tests of the portable ones.
With kernels generated for every pass, every job trying other tiles, and tiles filled down to two lanes, the tests of random symmetric networks passed with AVX2 and `HARROW_SYMMETRIC_CASES=100`. So did those against symmray and of shrunk sectors.
The 22 small jobs in sectors were right on 44 nodes with three kills. The accuracy trials were not run.

## What remains

1. Each member builds every phase's tables for each run. With a block for each member that is 2 to 9% of a job, and up to a fifth of a small one. It is spread over many functions.
2. The first stage could gather each chunk as it needs it, and the last scatter it. Tiles of 8,192 rows and more pass through a Zen 3's L3 cache twice as often as they must.
3. Three multiplications for complex sums, which need rows with their parts apart.
4. `lattice-11` was 1.2 times as fast with tiles of up to 20,000 rows. Those are barred, since [larger tiles lost on a Zen 3](sector-traffic.md#what-lost).
