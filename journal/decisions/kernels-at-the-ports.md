# How far the kernels are from the processor's limit

**On a Zen 3 with 32 threads at once, some thirty variants of the generated kernels made the night's passes at most 1% faster.** They are limited by the core, and not by memory.
With cheaper copies, passes gained 1.026 in all. [Whole jobs missed their target](../measurements/unchecked-and-tblis.md).
This follows [parts-apart.md](parts-apart.md).

## The problem

Generated code took 40% of the night's processor time, and the copies of chunks 7%. Passes ran at 28 GFlop/s a thread, where three multiplications would allow 66.
We suspected memory: by a count of its sweeps, the night moves about as much as the machine can.

## How it was measured

Four phases were sampled by cost from each of the night's 16 lattices and 3 kinds of deep circuit, disguised and plain. One block of each was replayed from cold memory, with random operands.
The variants were shared libraries that took turns in one process, and a second program timed single steps on chunks. Both were throwaways; `plan_replay_perf` replays one build.
The Zen 3 had 32 virtual cores that ran nothing else of ours. There equal code agreed within 1%.

## The roofline

GFlop/s a thread, in complex doubles, counting 8 for a multiply-add.

| | one thread | 32 at once |
|---|---|---|
| a loop of multiply-adds, times 4/3 | 67 | 53 |
| each step done a second time, from the cache | 54 | 38 |
| the steps within a pass | 52 | 35 |
| **whole passes** | **42** | **28** |
| whole passes that read and write one tile again and again | | 29 |

- **Memory costs 2%,** or 3% in complex floats and 7% in the plain night. That was our wrong guess. A step that reads the tile from L2 is 3% slower than one within L1, and one that writes it 10%.
- **Thirty-two threads do the work of 22.** The clock fell only from 3.2 to 3.0 GHz, so we take it that some share a core. The ratio was the same for the best kernel and the worst.
- **Copies take 15% of a pass:** reading 5, writing 8, and listing the lines ahead 2. In the plain night they take 24%.
- **The adders are not free.** A Zen has pipes of its own for additions and stores, and we had hoped to move work there. But leaving such instructions out gained as much as leaving out a multiply-add each, or more:

| share of the loop of multiply-adds, 32 at once | 4 × 4 | 8 × 8 | 16 × 16 | 64 × 16 | real 16 × 16 | real 81 × 81 |
|---|---|---|---|---|---|---|
| a kernel | 59% | 62% | 71% | 77% | 76% | 95% |
| without the differences a − b | 61% | 66% | 75% | 81% | | |
| without storing its output | 69% | 68% | 76% | 79% | 84% | 96% |
| without either, and without saving the shared sums | 87% | 80% | 85% | 83% | | |

So Winograd's inner product and Strassen, which trade a multiplication for several additions, cannot gain there. The cost model's 4k + 6 for a row of k terms is right: 22, 38 and 70, against 21, 35 and 66.

## What was built

| change | gain by itself, 32 at once | |
|---|---|---|
| Lines are requested before a short loop, and not within it | 1.005 | kept |
| A copy finds its addresses once for each part, and floats are not weighed | 1.00; on Ice Lake 1.01, and 1.03 in floats | kept |
| A tile is weighed term by term | 1.02 on circuits and 0.99 on lattices, on Ice Lake | kept |
| Ragged rows move in one sweep, and not three | 1.02 on odd bonds, on Ice Lake | kept |
| The list of lines ahead is made eight at a time | From 2.0% of those passes to 0.6%. With the row above, 1.02 on Zen 3. | kept |
| **Parts stay apart between passes,** so that the first step reads its input where it lies | 1.015 on bonds of 2 and circuits, and nothing on odd bonds | only timed, by leaving out the copy, with wrong numbers |
| **Differences once for all columns** | 1.00. A step of 16 × 64 gains 5%, and one of 64 × 16 loses 6%. | "Let a turn of many blocks find its differences once", and its revert |
| **Each height of block with its own width,** so that 12 sums are always in flight | 1.00: odd bonds gain 1%, and bonds of 2 lose it | throwaway, as are the rest |
| No branches for requests, or a fixed number at each place | 1.01 on lattices, 0.97 on circuits | |
| Shared sums wait in whatever registers are spare; one loop for both parts | 1.00 each | |
| Indexed addresses, with one counter | 0.99 | |
| Loops of 8 terms, and of 16 | 0.93 and 0.97 | |
| Requesting a stage's lines of the tile, to read or to write | 0.98 and 0.97 | |
| No streaming; none between passes; `prefetchnta`; `prefetcht0`; chunks of 250 rows | 0.99, 1.00, 0.99, 1.00, 0.96 | |

Long code without branches lost only when all threads ran, which suggests that two threads overflow the cache of decoded instructions.
Blocks of 2 × 4 make an 8 × 8 step 1.14 times as fast on one thread, and no faster on 32. They may pay on nodes without hardware threads.

## Around the kernels

| change | gain by itself |
|---|---|
| A large product adds each patch to its sum in a loop for one role, and requests the right operand's rows | 1.02, and 1.06 in floats. A first figure of 1.08 came from a version that forgot to measure the sum. |
| Thin products, as for environments, request further ahead, and ragged rows are read without a copy | 1.48 on 16 × 16,384 × 32, and 1.08 on a real 18 × 19,683 × 9. With the row above, 1.03 to 1.04 on the night's blocks. Nothing with AVX-512. |
| Careful sums of complex rows take one column at a time, which fits the registers | They fell from 17% to about 10% of a checked circuit of plain gates. |

A checked product spends 63% of its time multiplying, 15% on the dither of its sums, and 15% packing. The dither is paid once for each 192 terms or fewer, so the night's blocks of 75 terms run at 23 GFlop/s, and those of 175 at 31.
One dither for both additions would save 4% of a product, by counting instructions, and needs a new argument. It was not built.

No merged gate in two plain circuits had enough exact zeros for a sparse kernel. A fifth of their work was on operands that are half rounding residue, and those call for care.
