# Real and imaginary parts apart in the tile

**Passes became 1.2 times as fast on a busy Zen 3, and 1.15 to 1.3 times on a busy Ice Lake. The aim was 1.3 for a whole run, and was missed.**
This replaces the kernels of [generated-kernels.md](generated-kernels.md).

## The problem

Generated code took 48% of the night. Yet its passes ran at 23 GFlop/s on each of 32 threads of a Zen 3, whose core can do 66 with three multiplications.
By the cycle counter, a step that also transposed its output took twice as long as one in the middle of a pass. Counting by hand, a kernel had 2.5 instructions for each multiply-add,
since it requested a line with every term, whether or not one was due. With AVX2 its first loop had only six sums, which wait for each other.

## How it was measured

Six phases were sampled by cost from each of the night's plans, and one block of each was replayed from cold memory, in its real pieces, with random operands.
The variants were shared libraries that took turns in one process. That replay was a throwaway; `plan_replay_perf` does the same for one build.
The Zen 3 (AVX2) ran nothing else. The Ice Lake was heavily loaded, and there equal code differed by up to 5%. Figures are GFlop/s a thread, over five to nine jobs.

| | complex128, before | after | complex64, before | after |
|---|---|---|---|---|
| Zen 3, 32 replays at once | 23.0, 23.7 | **28.1, 28.8** | 52.6 | **60.8** |
| Zen 3, one replay | 38.5 | **41.5** | | |
| Ice Lake, AVX2, the first change alone | 19.4 | **24.7** | 49.1 | **58.2** |
| Ice Lake, AVX-512, likewise | 30.0 | **34.1** | 58.4 | **61.9** |

Real doubles gained 1.15 on the Zen 3. Passes in complex floats cost 0.46 of those in doubles there, and 0.55 with AVX-512.
Runs of `harrow.contract` that were not tuned for gained 1.14 (D=4), 1.04 (D=8), 1.14 (plain gates, with random values) and 1.02 (small slices).

Against e27441a8, `strip`, `strip-3` and `deep`, each `--small` and unchecked on four cores of the loaded Ice Lake, took 20.8, 23.6 and 4.8 s in place of 34.1, 35.2 and 6.2 s.
Those are single runs, and include the quieter ledger. Their computing threads gained only 1.12, 1.18 and 1.10.

## The design

A complex row is one vector of real parts and one of imaginary parts. A step is then one, three or four real matrix products of the same shape, each with all the registers for its sums,
and the generator has nothing else to do. With AVX-512 such a row is two cache lines, so two tiles go at once. They fit the workspace of stored plans, unless the tile has 8,192 rows and three stages, or
the tensor has too few spectators. Those passes use the portable kernels, which now make long sums in the same stretches, and so give the same bits.

The copies became separate sweeps again, of a chunk in the L1 cache. Each scales, measures, takes apart or joins, and transposes at once.

| change | gain by itself |
|---|---|
| **The new kernels and copies,** with requests spread exactly | 1.17 on Zen 3; on Ice Lake 1.21 with AVX2 and 1.07 with AVX-512 |
| **Streaming stores,** for outputs of 1.5 MB and more | 1.00 on Zen 3, and 1.05 on Ice Lake; still 1.05 to 1.1 there if an audit reads the output again. From 0.5 MB on, floats lost 2%. |
| **Three multiplications for four terms** | 1.03 on circuits |
| **Shifting the list of lines ahead,** instead of finding it again | 1.02 |
| **A check's screen after the sums,** against the operand's spread | 1.05 in such a run. The first version had dropped that rule, and so took care needlessly. |
| The pool reuses the entries of its free list | Not timed. The pool was 1% of the night. |

## What failed

| variant | outcome |
|---|---|
| Kernels stream the last chunk's lines between their terms ("Let kernels stream the last chunk's lines while they multiply", and its revert) | 1.06 on one Zen 3 thread, 1.025 on 32, and 0.94 to 0.97 on the busy Ice Lake. A core's other thread probably fills the wait already. Worth trying on nodes without hardware threads. |
| "Generate the kernels of real panels, and choose their rows by the output", and its revert | 1.00. Long sums were at the limit already. |
| Chunks of 64 to 1,000 rows; tiles of 2,048 | None gained over 1%. So working in place, which only shrinks the same footprints, was not built. |
| `prefetchnta`; unrolling 4 or 16 terms; other shapes of blocks | Within 1% on Zen 3. |
| A spare line after each piece, against cache conflicts | 1.03 to 1.05 on Ice Lake. Not built: it raises the bound of stored plans, and cuts messages into more stretches. |
| Emptier lanes, to write whole lines of odd bonds | 1.03 in real numbers, 0.98 in complex floats. |
| Wide tiles that take in as many modes as plain ones | 1.01 |

**Wrong guesses.** We first blamed the small L2 cache, and then the decoder. And for a while the new kernel seemed no faster than the old: it was taking four multiplications, by a mistake in setting it up.

## The roofline, and where the rest goes

Alone on a Zen 3 core, a 16 × 16 step in the middle of a pass now runs at 57 of the possible 66 GFlop/s; it was 48. An 8 × 8 step runs at 50; it was 44. Copies take 13 to 16% of a pass.
With 32 threads on fewer cores the multipliers are shared, so little is left in the kernels.

Half of a night, unchecked, with the first three changes, spent its busy time so, in %:

| generated code | tile copies | large products | the system, in computing threads | other computing | etcd | the rest |
|---|---|---|---|---|---|---|
| 44.5 | 9 | 9 | 11 | 12 | 6 | 8 |

More needs fewer multiplications. These were only counted, and not built:

- Ket and bra apart cost as many as a merged site at D=2, and two gates as many as their 8 × 8 product. So the planner's merging wastes none.
- Diagonal gauges that make one factor of each sum 1 would save a fifth at D=2. They need pivots, and a new argument for the error.
- One level of Strassen saves an eighth of a 16 × 16 step, but adds loads, which are as scarce.
- Gates as diagonals between real rotations would halve a circuit's arithmetic, but only in kernels that hold several steps in registers.

The audit reads each tensor once more, which costs about a seventh of a pass in doubles. Folding it into the copies is the largest thing left to try.
