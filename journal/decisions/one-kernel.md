# One kernel for four element types

## The problem

The kernels knew only complex doubles. A real network needs a quarter of the arithmetic and half the bytes, and the run that measures
the error needs only single precision. But whatever is not arithmetic then weighs up to four times more. In `harrow run` on `strip`, gathering
and scattering were already 42% of the samples. They moved one element at a time whenever the lanes changed, which for floats would be four bytes at a time.

## How it was measured

Twelve phases were sampled by cost from each of twelve real plans: `strip`, `strip-3`, `strip-mixed`, `deep`, `slices`, six jobs of the night and a
Trotter circuit. One block of each was *replayed* from cold memory, in its real pieces. Figures are geometric means over the plans, in GFlop/s a thread.
**They count 8 flops for a multiply-add of any type**, so that they compare times. The replay was a throwaway; `tensor_run_perf` times like runs in one piece.

- **Zen 3**, AVX2: 32 replays at once on an otherwise idle machine of 32 hardware threads, six of the plans, medians of three alternating runs. Equal code differed by up to 8%.
- **Xeon**, AVX-512: one replay on a busy machine, the best of seven. Trust only the ratios.

| | Zen 3 | Xeon |
|---|---|---|
| complex128 before, in three multiplications (`fe8854a`) | 25.5 | 65 |
| complex128 before, in four (`7e16109`) | 23.5 | 60 |
| **complex128** | **22.4** | **54** |
| **complex64** | **47.8** | **107** |
| **float64** | **69.5** | **158** |
| **float32** | **143** | **290** |

So the new types gain 1.9, 2.7 and 5.6 times on Zen 3 against the first row, about as an experiment without pieces or exponents had promised.
**Complex doubles got no faster.** They lost 8% to the fourth multiplication ([complex-products.md](complex-products.md)), and 5 to 10% more to the new rows.
The 42% was real, but it was `harrow run`'s. In a cluster's phases the multiply was already three quarters of the time, and near the processor's limit.

## Rows of one cache line, with complex numbers interleaved

A row used to be eight real parts and then eight imaginary parts. Now it is 64 bytes of elements as they lie in memory. The copies then know only an element's size,
tensors keep one format everywhere, and complex doubles need only four spectators to fill their lanes. The complex product is the real loop twice, with one shuffle between.

The price is that shuffle, and about a quarter more loads for each multiply-add. Keeping the parts apart in memory would have won that back, but loads, checkpoints, sums and the
large multiply would all have needed two formats, and complex64 sixteen spectators. That was not built. [Three multiplications on interleaved rows](three-in-passes.md) later won back most of the loss.

## Changing lanes

Lanes change when a pass touches the modes that were in them. Squares of rows and lanes are now transposed in registers as they are copied, for any sizes of modes: the last square
of a stretch overlaps the one before. Lanes that are neighbours move as runs, and a run of odd length as two overlapping ones, so no masks are needed.
Between two passes the tensor is laid out for its reader, with lanes that the writer touched last.

| cycles to scatter one row of floats, on the Xeon | |
|---|---|
| an element at a time | 47 |
| transposed | 6 to 7 |
| whole, with no change of lanes | 5 to 6 |

A line whose innermost mode is a 2 or a 3 of the tile, with spectators next to it, still goes by elements. Taking those a row at a time, and not a lane at a time, raised the one
lattice that has many from 85 to 140 GFlop/s in floats.

## What was tried

| variant | outcome |
|---|---|
| All the loops of a step in one function (`d509e67`) | The compiler spilled vectors in the innermost loop. Complex128 ran at 47 on the Xeon. |
| A function for each block of sums | 54. But a call costs about 100 instructions, and on Zen 3 it was 13% below the next in one run, and level in another. |
| **A function for each strip of blocks** | Kept. |
| Cache lines requested in bursts, between strips (`85367f1`) | No better than requesting none, so we deleted the requests (`010770a`). That was the wrong conclusion. |
| **A few lines for each block, from a list made beforehand** | 9% over none for complex128 on Zen 3, and 16% for float64. |
| **Stages whose chunks stay in the L1 cache** | We expected much. Against chunks of 1,024 rows, float64 gained 8% on Zen 3, and nothing before the requests were mended. They also let a step's batch modes stay outside the chunk. |
| **The first step reads its input where it lies, if it can** | 2% on the Xeon. With the faster packing below, 2 to 5% on Zen 3. Most of the copy's time only moved into the step. |
| Pieces laid out so that the first pass reads them in sequence | 1 to 4% on the Xeon, and nothing on Zen 3. The planner's layouts were left alone. |
| Blocks of 4 × 4, 2 × 8 and 3 × 8 with AVX-512, 1 × 6 with AVX2; unrolling by 2 or 4 | All within 3% of those kept, which are 4 × 6 and 2 × 3. |
| Requesting the lines of a tile before a step writes them | 3% slower. |
| **Packing four columns at once, and gathering a panel's rows just before their use** | 5 to 9% on real lattices with bonds of 9, 16 and 25. |

Since a complex row is just a row of real numbers, an operand with no imaginary part goes through the real kernel, at half the arithmetic. No standard workload has one, but a real state with one complex operator has little else.

A diagonal step costs about a ninth of a pass over memory, and a one-qubit gate a fifth, so eleven diagonal gates take 2.8 times as long as one. We did not
merge such steps in the kernel, because the order search already does: in the sampled plan of a Trotter circuit, nearly every step had eight terms.

## The range of single precision

Floats span 2^-126 to 2^127, and a pass has up to 64 steps.

- **Overflow cannot happen.** Each operand is scaled down by what the steps before it have gained: by their usual gain, and further if the product of their Frobenius norms would pass 2^32.
- **Underflow is flushed to zero and noted**, as at most 2^-100 of the stored units. The note travels in the magnitude as it does for doubles, so the caller learns whether it could matter.
  Doubles are not flushed, because the bound for non-negative networks needs their rounding as it is.
- Sums of squares start from a tiny normal number. With a fused multiply-add they then never raise the flag, which so speaks of the tensors alone.
- Tiles are not weighed in single precision, since its running estimate is never used. In doubles the weighing is about 2% of a run.

A run in single precision cuts its own passes, since it has twice the lanes to fill. If those would need more workspace than the run in doubles has, it takes that run's passes.

## What limits the passes now

In `harrow run` on `strip --small`, with six threads on the Xeon, gathering and scattering are 13% of the samples, and multiplying 68%.
With 32 replays at once on Zen 3, the passes of `deep` and of a real `strip` would move over 100 GB/s if nothing stayed in the cache. So we think that memory limits them there, but did not confirm it.
Fewer passes, or blocks small enough for a thread's share of the L3 cache, would then gain more than any change to the kernel.

## The cost model

A step is now costed by its rows, so one set of constants serves all types. With the two rates fitted, as a node's survey does, the replays of 19 plans and runs in all four
types took 0.88 to 1.24 times their predicted time, nine times in ten.
