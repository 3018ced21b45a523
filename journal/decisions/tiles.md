# Tiles: the cost around the arithmetic

[kernels.md](kernels.md) ended with gathering and scattering taking 30 to 45% of a real phase, and with
every attempt to hide that having failed. This is the second attempt.

## How it was measured

- **Replays**, on an AVX-512 Xeon under a load of 30 to 170 on 32 hardware threads. Eight real plans
  (`strip`, and five lattices and two circuits of the full night) were sampled for 12 to 24 phases each, by
  cost. One block of each was run from cold memory, with the variants alternating in one process, and
  timed by the thread's CPU clock. Figures are geometric means of the eight speed-ups. The same code
  measured twice differs by up to 2%. The replay was a throwaway and is not in the repository.
- **Whole jobs**, by `perf record -F 100 bench/run ...`, on a quiet AMD EPYC: 32 hardware threads, AVX2,
  512 KiB of L2. The two commits alternated, on the same seeds.

## Copying a chunk at a time

In replays the scatter took 11 to 28% and the gather 10 to 16%. That is 6 to 11 GB/s, about all that
one core can get from memory, so a cheaper layout of the rows could not have gained much. Keeping
pieces split into real and imaginary parts, and choosing their layout for the reader, were dropped on
that reasoning, and not built.

Now the first step gathers 128 rows, multiplies them from the L1 cache, and goes on to the next chunk.
The last step scatters likewise. While it multiplies, the kernel requests the next copy's cache lines, a
few for each block of sums. A tile's input and output thus never pass through the L2 cache as tiles.

| variant | against whole tiles |
|---|---|
| chunks, with no requests | 1.00 |
| **chunks of 128 rows, requests for each block** | **1.04 to 1.06** |
| requests for each term, inside the innermost loop | 1.06, beside 1.06 |
| chunks of 64 rows | 1.07, beside 1.06; in two other runs 1% below 128 |
| chunks of 256, and of 512 rows | 1.03 and 1.02, beside 1.06 |
| chunks of 32 rows, with at least 8, 4 and 2 groups | 1.03, 1.01 and 1.02, beside 1.04 |
| requests spread over 2, 3, 4 and all steps of the pass | 0.99, 0.98, 0.96 and 0.97, beside 1.02 |

Two guesses were wrong. Spreading the requests over more steps should have hidden all the waiting, and it
lost: it needs the middle steps cut into chunks too, and the lines stay longer in a cache that the tiles
fill. And we expected 30%, since the copying fell by more than half. Much of that time only moved into
the multiply. Probably a core's other thread was already computing while this one waited.

On the EPYC (`6494ca9` against `b85ed62`), in CPU seconds, medians of three:

| | gather and scatter | multiply | all of Harrow's own code | seconds, each run |
|---|---|---|---|---|
| `strip --small`, before | 22.1 | 56.0 | 81.6 | 5.87, 5.67, 5.48 |
| after | 9.7 | 59.5 | 76.7 | 5.74, 5.38, 5.11 |
| `deep`, before | 20.4 | 48.1 | 74.4 | 5.88, 5.32, 5.43 |
| after | 9.9 | 52.4 | 68.3 | 5.18, 5.57, 5.17 |

A tile's weight is now known only after its first step. So a tile that turns out heavy is done again
to be weighed, as one with a heavy output already was. The rule for which tiles are weighed is the same.

## The kernel on AVX2

That profile showed what the Xeon had hidden: on the EPYC the multiply alone ran at 24 GFlop/s a thread,
below zgemm's 30, though it does a quarter fewer multiplications. With 16 registers its block was one vector
by four columns, which takes 16 loads and prefetches for 12 multiply-adds. It also read the whole tile
again for every four columns, and a tile does not fit that processor's L2 cache.

The block is now two vectors by two columns, with 12 loads. All the columns of a group are done in turn, so
a tile is read once. The compiler had to be stopped from loading two of the vectors again for each use.

| replays, against `6494ca9` | AVX-512 | AVX2, on the Xeon |
|---|---|---|
| chunks alone | 1.04 | not measured |
| **and the new loops** | **1.10** | **1.24** |

## Pieces go where the input was

With no room for a block's output beside its input, the run wrote to its staging area, and the pieces were
copied from there. `memmove` was 6 to 7 CPU seconds of `deep`. But a run of several passes has finished
with its input before its last pass, so the pieces are now allocated then, after the input is given back.
On `deep --small`, in two alternating runs, `memmove` fell from 262 and 275 samples to 141 and 132, of about
5,500. The pool and its bound are unchanged.

## Both together, on the EPYC

`15a0a1c`, which has the chunks already, against `87d1da7`. Every run is listed, and all were right.

| | seconds before | seconds after | share of the limit after | multiply, CPU s | `memmove`, CPU s |
|---|---|---|---|---|---|
| `strip --small` | 5.40, 5.23, 5.05 | **4.64, 4.55, 4.53** | 28% | 60.3 to 50.3 | 3.0 to 0.5 |
| `deep` | 5.44, 5.40, 5.55 | **5.03, 5.11, 4.91** | 20 to 21% | 54.0 to 46.8 | 7.8 to 6.1 |
| `strip-3 --small` | 4.96 | 4.54 | 30% | 58.3 to 46.9 | 0.4 to 0.2 |
| `strip --small`, 8 nodes of 4 threads | 4.76 | 4.25 | 34% | 58.1 to 50.3 | 4.1 to 0.2 |

The measured limit rose from 980 to 1,120 GFlop/s during these runs, so compare the seconds. With the chunks
alone, one run of `strip-mixed --small` reached 40%. Neither the full `strip` nor the night was timed.

**Threads scale.** 8 nodes of 4 threads beat 32 of one in all four pairs of runs, by 8 to 14%.

## What limits the multiply on the EPYC

We guessed the L2 cache: two threads' tiles are four times its size. That was wrong. These are 32 replays at once
on that machine, a Zen 3, of 24 square steps on a tensor of 1 MiB. GFlop/s a thread, in two runs:

| terms in each sum | steps touch 128 rows | 1,024 rows | 4,096 rows |
|---|---|---|---|
| 4 | 20.0, 21.2 | 20.8, 21.3 | 18.8, 19.6 |
| 8 | 29.1, 30.0 | 27.3, 27.1 | 26.7, 27.2 |
| 16 | 31.9, 32.5 | 33.5, 33.6 | 32.0, 32.2 |

A step costs as much as its terms and about four more, whatever the tile. What is scarce is loads: the core has two
a cycle for vectors, and the block needed 12 for its 12 multiply-adds, besides prefetches and bookkeeping.

Speed-ups of replays of real plans: `strip`, three of the night's lattices, a deep circuit and a compact one. Each
range spans those plans and two runs, with the variants alternating in one process.

| variant | EPYC | Xeon, AVX-512 |
|---|---|---|
| no zeroing: the first term is a plain product | 0.96 to 1.01 | 0.96 to 1.00 |
| and sums of 4, 8 and 16 terms unrolled | 0.94 to 1.01 | 0.99 to 1.04 |
| that, with tiles of 2,048 rows | 0.93 to 1.00 | 0.97 to 1.02 |
| that, with tiles of 1,024 rows | 0.87 to 0.99 | 0.84 to 0.99 |
| three real loops, over two vectors by six columns | 0.87 to 1.03 | 0.81 to 0.97 |
| no prefetch of the next group's rows | 1.02 to 1.05 | 1.02 to 1.08 |
| and 11 loads for each term | 1.03 to 1.07 | 1.02 to 1.10 |
| **and loops of their own for steps that request no lines** | **1.03 to 1.09** | **1.02 to 1.10** |
| that, requesting every 16 columns and not every 4 | 0.98 to 1.09 | 0.99 to 1.08 |
| that, with no requests at all | 0.89 to 1.01 | 0.85 to 1.00 |
| that, scattering with stores that bypass the cache | 1.01 to 1.07 | 0.85 to 1.03 |

The Xeon's figures are of one run, under load. The variants from "no prefetch" on are in `405c692`, except for the
last; the others were throwaways.

## Where to cut a run into passes

Passes took as many steps as fitted. On a lattice the tensor doubles and halves from step to step, so the cut often
fell where it was largest, and with odd bonds the last step taken left lanes idle. Now the cuts are the cheapest by
the cost model, among those that end on a smaller tensor or fuller lanes than any longer pass would. A circuit's
tensor keeps its size, so it has few such choices, and costing it is hardly dearer.

On the Xeon with AVX2, replays of 20 plans gained from nothing (`strip`, and most lattices with bonds of 2) to 6%
(bonds of 2 and 3), 8% (a cylinder with bonds of 3) and 11% (a honeycomb). None lost more than 0.3%.

## Left to do

- Lattices replay at about two thirds of the rate of steps in cache. A pass with one or two steps waits for memory.
- The order search leaves gates that would be cheaper merged, when others that commute lie between them. By the cost
  model, merging them greedily saves 7% and 9% of the steps' time on two deep circuits, and at most 2% on twelve other
  plans. It was not built. Nor was anything for zeros in operands: every tensor of our workloads is dense.
- `deep` spent 6 CPU seconds in `memmove`. Our guess is pieces that the pool had to scatter.
- Small slices are in [reuse.md](reuse.md).
