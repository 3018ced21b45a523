# The dense engine on AVX2: what was left

**The largest gains were in two choices of the planner, and not in the kernels.** Complex norms with bonds of 3 take a fifth less time, four more lattices get their mirror, and large products take 5 to 10% less.
No whole night was timed for this entry. By the jobs' shares, the plain night's computing should fall by about 7%. A chain of products is still level with numpy, where the aim was 1.25.

## The problem

The plain night was 1.45 times as fast as at a5aaf695, and the aim was 2. Its two runs have 63 TFlop: 27 in lattices, 16 in deep circuits and 20 in chains. Those take about 48%, 26% and 24% of its computing, if circuits are certified.

## How it was measured

The machine was an Emerald Rapids with a load of 50 to 220 on 32 threads. AVX2 was forced by `hwy::DisableTargets`, in a preloaded library.

- *Replayed* figures are for 8 to 24 runs of a plan for 512 nodes of 64 MiB, drawn by cost, on Gaussian numbers from cold memory. The builds were shared libraries that took turns in one process. Equal code agreed within 2%, and two plans can be compared to about 5%.
- *Side by side* means two clusters at once on the same four cores, and the processor time of their computing threads. Most of those lattices had a third of their length.
- A counter around each generated kernel gave its multiply-adds a cycle, by shape.

All three tools were throwaways.

## The roofline

The fastest kernels make 1.7 vector multiply-adds in a tick of 2.1 GHz, beside a busy second thread. That is 14.3 G real multiply-adds a second, or 4.8 G complex ones by three multiplications.

| replayed answers, before these changes | share of that limit | kernels' share of both runs | the largest other items |
|---|---|---|---|
| real forms with bonds of 2 | 0.76 to 0.88 | 0.68 | writing 5 to 11%, reading 6%, the check's screen 5% |
| real form with bonds of 3 | 0.64 | 0.68 | panel passes |
| real states with bonds of 3 to 6 | 0.56 to 0.77 | 0.63 to 0.80 | ragged copies 7 to 11% |
| complex, bonds of 5 | 0.68 | 0.79 | copies 7% |
| plain deep circuits | 0.60 to 0.71 | 0.69 | copies 15%, or 28% with four steps a pass |
| a chain's blocks | 0.79 | 0.67 | adding to the sum 15%, packing and screens 10% |

Kernels of 16 terms or more run at 0.85 to 1.0 of the limit, those of 8 × 8 at 0.7, and those of 4 × 4 at 0.6 to 0.7. So passes with no copies at all would be at most 1.5 times as fast, and only fewer flops or fewer runs can give more.

For a chain of 1,600 × 1,600 matrices in one process, three real products take 0.79 of the time of OpenBLAS's kernel. So 1.25 times numpy's speed leaves under 3% for all else, where the dither, packing, screens and copies take about a quarter.

## What gained

| change | by itself, as a share of the time before |
|---|---|
| **The order search knows that an operand of 81 × 81 fits a tile.** It had charged any operand above 4,096 elements as a panel pass. So it merged a row's last two sites into 729 × 81, which really is one, and ran at 0.6 of a tile's speed. | Replayed: plain `lattice-08` and `quench-d3` 0.81, with 4% more flops and a tenth fewer bytes. `lattice-13` 0.93, which is within its luck with a seed. |
| **The mirror needs a gain of 1.1,** as the geometric mean of predicted work and flops. It had needed 1.25 in work. | Side by side, checked: plain `lattice-03` 0.84, `lattice-09` 0.77, `lattice-13` 0.72. With AVX-512: 0.83, 0.83 and 1.0. The full `lattice-10`, unchecked: 0.96. |
| **A patch is added to its sum with one dither,** and is measured only after its last terms. One hash serves two vectors. | Complex blocks: the answer 0.95, a check 0.89 to 0.94. Real blocks 0.91. With AVX-512, 0.96 to 0.98 and 0.90 to 0.98. |
| **Fewer stretches in the answer's long sums** | Replayed answers: 0.96 to 0.98 for bonds of 3 to 6, and 0.93 for `ground-d5`. |
| **The check's screen** takes 16 bits of each number, and no longer reads its first lines twice. A step also sets only the seed of its dither, since copying the struct waited for streaming stores. | Replayed checks, for the two together: 0.97 to 0.99. |
| Samples that are done again in wide arithmetic are not weighed | Their sums fell from 8.6% to 7.2% of a certified circuit, in single profiles. |

**The mirror's rule.** These are the dense plan's figures over the mirror's. Above 1.1 the mirror never lost, and below it never won, but the rule was fitted to these same eight jobs.

| | `lattice-03`\* | `lattice-09`\* | `lattice-07` | `lattice-10` | `lattice-13`\* | `quench-d5` | `lattice-11` | `ground-d5` |
|---|---|---|---|---|---|---|---|---|
| predicted work | 1.65 | 1.40 | 1.17 | 1.00 | 0.87 | 0.73 | 0.62 | 0.53 |
| flops | 1.98 | 1.82 | 1.73 | 1.34 | 1.40 | 0.87 | 0.92 | 0.88 |
| measured | 1.21 | 1.20 | 1.07 | 1.04 | 1.0 | 0.91 | 0.60 | 0.79 |

\* With AVX-512. For 512 nodes, the predicted gains in work of these three are 1.05, 1.09 and 0.95, so a lower limit on work alone would have left them to chance.

**One dither.** A check had rounded the two real products of each part with a dither, and then the sum with another. It now adds the three numbers with compensation, and moves the result by a fraction of the last place of the largest, as a compensated sum always did.
So it keeps whatever the answer lost in either addition, and terms that cancel still leave noise. A draw has 32 bits, and no longer 52.

**Fewer stretches.** A sum of 256 terms in 16 stretches can drop 30 numbers: 15 terms, and 15 totals. Every sum now takes the fewest stretches that keep to that limit. So 31 terms have one, and 81 have three in place of six.
The worst case over all sums is as before, but a given sum can drop up to about twice as many as it could, and the check sees those. Small steps of 17 to 31 terms are no longer compensated.

In 404 accuracy trials, four of each family, no error was missed and no alarm was false. Six families had over three times numpy's median error in those four trials. In twelve trials of each none had, and the median errors were those of the build before.

## What did not gain, or was not built

| | |
|---|---|
| All operands that fit a tile, up to 16,384 elements, charged as fused | The same gains. But a lattice with bonds of 2 that only just fits two nodes in parts was then refused. The limit is now half of that. |
| A panel's multiply-adds charged 1.3 times; moving charged 0.6 times, as AVX2 would suggest | Within the replay's noise on 19 of 20 plans. The other, `quench-d4-cylinder`, is a matter of luck: see below. |
| Planning for 6 s; annealing a sweep 16 times longer, hotter, or two bits wider | At most 3% of the flops, except for `lattice-13` (7 to 11%) and `quench-d4-cylinder`. |
| One cache line of padding after each piece | Replayed: 0.94 to 1.0 on circuits, 0.96 to 1.0 with bonds of 2, and nothing with odd bonds. On a cluster, reading fell from 10% of a circuit to 8%, and from 5.8% of a lattice to 4.5%. That trial was a throwaway with a pool half as large again. A real one needs a new bound, and pieces would no longer fill each other's holes. |
| A product's requests outside its inner loop; its sum requested into the L1 cache | 0.98 to 1.05, and 0.98 to 1.01. |
| The mirror in place of the real form, for `lattice-08` | 1.31. |
| Strassen's product | Only counted. It spares an eighth of the kernel's 75%, but packs and screens 1.75 times as much, and its seven panels do not fit where one does. Its error is also not relative to a sum's own terms, which the proof for norms assumes. |
| A span above 2^36 for short plain sums in a check | It would spare most of the lifted sums in `lattice-08`, which are a fifth of its kernels' time. But [an error near that limit](../bugs/N990-small-terms-round-one-way.md) came within a ninth of its estimate, so the margin stays. |

## What is left

- **`quench-d4-cylinder` has an order with half the flops,** which a budget of one second finds and the default search does not. Its flops are those of contracting each ring of kets first. Annealing the sweep does not reach it.
- **A parted real form can be chosen where it loses.** For `lattice-10` at a third of its length it took 77 s, where the mirror took 58. Its ragged rows are copied element by element.
- **Circuits in blocks of 1 MiB replayed up to a fifth slower** than those in blocks of 4 or 8 MiB, at the same predicted time. Which a job gets depends on its seed.
- **Panel passes** still have portable kernels, and pack their operand for each block. Few of the nights' flops are left in them.
