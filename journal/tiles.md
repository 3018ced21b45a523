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

## Left to do

- The multiply now reaches 28 GFlop/s a thread on the EPYC, which is still only zgemm's rate. Two threads'
  tiles are four times its L2 cache. Tiles of 1,024 rows were not tried there.
- `deep` still spends 6 CPU seconds in `memmove`. Our guess is pieces that the pool had to scatter.
- **Small slices cost more than their arithmetic.** `slices --small` on 7 nodes, on the busy Xeon, was right
  and reached 34% of the limit of 8 cores. The multiply is about 40% of its samples. Packing the operands,
  which is scalar and done again for each slice, is 9%; gathering and scattering 10%; weighing 4%; direct
  passes 4%; naming cache lines, which its tensors are probably too small to need, 2%.
- The panel pass packs its columns in scalar code too: 8 to 13% of two small lattices that were sliced for
  lack of memory.
