# Fewer passes, larger messages and longer turns

**Five jobs together took 1.14 to 1.2 times less computing, but the whole night gained only 1.04, with everything else that had changed. Its target is still missed.**

## The problem

A night of 05bf9aef (seed 96001, 32 threads of a Zen 3, under `perf`) took 199 s, or 6,358 core-seconds. Each sample was attributed to the job that its node was computing for.

| generated kernels | large products | the check's sweeps | chunk copies | the system, in computing threads | other computing | etcd | idle | planning | the rest |
|---|---|---|---|---|---|---|---|---|---|
| 2,545 | 580 | 560 | 470 | 645 | 907 | 196 | 177 | 53 | 225 |

Lattices took 3,320 s, deep circuits 1,720, chains 620 and compact circuits 45. The same lattice step cost 30 s a TFlop on a gang of 2, 38 on 37 and 45 on 128, though its kernels took 18 to 19 in each. The three kills lost 150 s.
Flops were at the best known, and a lattice's bytes at their bound. So what was left lay around the kernels.

## What gained

Five of the night's jobs at once, three of them shortened, on that machine. These are CPU seconds of the computing threads, in single runs of one build with switches. They repeat to about 3%.

| | all | `lattice-00`, short | `lattice-02` | `deep-04` |
|---|---|---|---|---|
| as it was, but for the pool | 731 | 307 | 213 | 153 |
| phases count their passes | 684 | 279 | 202 | 143 |
| and exchanges suit a host | 653 | 261 | 197 | 139 |
| and turns of 20 ms | 604 | 246 | 181 | 127 |

The last row was also run first, on fresh memory, and took 672 s, of which zeroing pages was 32. So the turns gain between 2 and 8%. They left about 1% more of the cores idle.

**Phases count their passes.** The search for phases had charged one pass for each, however long. So `lattice-00` took a row as nine sites, two, and two, where ten and three would do; and a lattice of width 10 made two passes where one would.
They now pass over 221 GB and 13, not 328 and 26. A circuit's steps are gathered for tiles before the phases are cut, and not after, which saves 8% of its passes. That trial gathered them for 8,192 rows; we kept 4,096, since larger tiles lose their generated kernels with AVX-512.

**Exchanges suit a host.** A phase of one pass needs room for its output while it still reads its input. The window went to receives, so each block was written to a staging area and copied. Where the members' own cores move the bytes, receiving early gains nothing.
So the room now goes to the output, which halved the time in `memmove`, and messages have up to 1 MiB. Pieces that will be freed together are allocated together.
Between hosts the output also comes first if the sockets' buffers hold a block. With `--tcp-only` that took `memmove` from 3 s to 1, of 48, in one pair of runs. It was not tried on a real network.

**Longer turns.** Two to five members share each core, and Linux switched between them every 3 ms, in the middle of a tile. Between hosts they keep the usual turns, lest the links' thread wait.

**Not timed by themselves:** the pool's holes now grow and shrink in place; and a block product is charged 16 more inner steps, not 3, since one chain ran with an inner extent of 75, at 23 GFlop/s against 30.

## The whole night

The same night, at c5b5faa9, took 192 s, with all 40 jobs right and every cap held. That commit also makes the check's sweeps within the chunk copies. It ran once, on another machine of the same kind, whose generated kernels took about 5% longer
for the same flops, though its zgemm was 4% faster. Allowing for the first would make the gain 1.09.

| core-seconds | generated kernels | large products | the check's sweeps | chunk copies | the system, in computing threads | other computing | etcd | idle | planning | the rest |
|---|---|---|---|---|---|---|---|---|---|---|
| before | 2,545 | 580 | 560 | 470 | 645 | 907 | 196 | 177 | 53 | 225 |
| after | 2,631 | 576 | about 200 | about 490 | 564 | about 890 | 198 | 328 | 52 | 209 |

The first row counts some 50 s of copies among the sweeps.

**We had expected about 160 s, and were wrong in three ways.**

- The five jobs were mostly square lattices on wide gangs, which gain the most. Most others took 2 to 13% less, and `lattice-01` took 10% more: it now has two phases a row, in smaller blocks.
- One to three cores idled throughout, while jobs waited. We take that for the price of exchanging late and of long turns, since each round of an exchange then waits longer for a core. That was not tested, and neither were the likely cures: three threads a core, or shorter turns.
- `memmove` rose from 41 s to 66, since more phases now have one pass. We did not find which of their pieces are still staged.

`--tcp-only` was stopped after about 180 s, with 36 jobs right and none wrong; the night above had finished 38 by then. So it misses its target too, by an unknown margin. `--plain` was not timed.

**The roofline.** Multiplying takes 3,200 core-seconds, or 100 s of this machine, at close to [its limit](parts-apart.md). Twice the pace of e27441a8 would be about 135 to 145 s. That allows some 1,300 core-seconds for all else, which now takes 2,900, and no item of that is over 600.

**Three threads to a core.** The longer turns left more cores idle, so the allocator's two, from [an earlier trial](../measurements/night.md), were tried again. These are single nights without kills, on one machine:

| threads to a core | seconds | idle core-seconds | zgemm limit just before, GFlop/s | median turnaround, s |
|---|---|---|---|---|
| 2 | 169 | 473 | 991 | 35 |
| 3 | 159 | 337 | 1,175 | 39 |
| 4 | 184 | 334 | 974 | 52 |

We took three. Only the idle time, or 2.5% of the night, is plainly its gain, since the machine was faster in that run. The crowded night was timed with two.

## What did not

| | |
|---|---|
| Tiles of 16,384 rows, so that a row of twelve sites is one pass (one constant, `kTileRows`) | The lattices pass over 790 GB, not 1,060. But `lattice-02` took 186 s against 181: its copies fell from 21 to 9, and its kernels rose from 95 to 109, since the tile leaves the L2 cache. |
| "Try plain loops for the tiny phases that every member repeats", and its revert | Each member spends 0.1 to 0.3 s a job on its operands, which is 3% of a night, and half of that on compiling. Relative to loading the leaves, the phases took 3.2 against 3.3. |
| "Try judging a layout by the aligned gang that it will get", and its revert | Six deep circuits send 9% less, in twice the pieces. The predicted work was the same. |
| Three times the charge for a piece | A quarter fewer pieces in the lattices, and 1% more passes. At twice the charge, `strip` took blocks so large that losing a node cost it 18%. |
| 200 tries for each stretch of a circuit, not 12 | 3% fewer passes, and no fewer bytes. |
| More checkpoints, to lose less at a kill | By Young's rule they would cost more than they save. Not built. |

**A cliff came to light.** The hand sweep of `bench/run cliffs`' seed 170420 now fits 13 nodes, not 14, so its test moved to a smaller cluster. There the search finds only a sliced order, at three times the sweep's time, as it did before these changes.
That has since been mended: see [N1481](../bugs/N1481-one-futile-search-ended-planning.md).
