# Large arrays without a cluster

A product of two 2000 × 2000 matrices took 55 times numpy's time on 32 cores, and 27 times unchecked. The aims were 2.5 and 1.2. Nearly all of it was passes on one thread:
unpacking, loading element by element, two copies of the sums, a checksum call and a `hypot` for each element of the result, and eight passes of numpy in `.value`.

## Two designs, both kept

**The usual engine, with fewer and parallel passes.**

- A leaf file in a scratch volume may refer to the caller's memory. The reference is in its index, so all code that moves or copies leaf files by path works unchanged. A file on a disk with such an entry counts as damaged.
  One parallel pass finds NaNs, signs and imaginary parts. The loader copies by halving boxes (`execute/transpose.h`).
- A job of one range skips the total. Assembling and comparing run on all threads, into one mapping that numpy then owns. Python's result needed no preallocated array, whose type it would not have known.
- An answer and its check run side by side, each with half the threads, which hides what is still serial: normalising a leaf, and collecting a sum.

Three matrices of 1500 × 1500 now take 3.4 times numpy's time on three busy cores, checked. Two runs alone cost 2.5 with our kernel, so this design could not meet the aims.

**A lone product** (`execute/lone_product.h`). Two tensors go straight to the matrix kernel, in tiles of 256 columns. It had been rejected as a second engine; it shares the kernel and the verdict, and can only let a job pass.
Cauchy and Schwarz bound its error by 2e-13, with no second run. A bound would not notice a faulty processor, so the rows' sums audit it. A rigorous threshold for that audit would be a hundred times the tolerance, so it expects random roundings.
With a `memory` limit, or a result above 5% of the free memory, the usual engine runs. So it does below 8,192 elements, and on a cluster.

## Figures

Single runs of `bench/run calls` on 32 threads of a Zen 3, whose host was busy:

| | before | now | the peer now | aim |
|---|---|---|---|---|
| 2000 × 2000, checked | 1,315 ms | 49 | 28: 1.75 times | 2.5 |
| unchecked | 634 | 41 | 29: **1.42 times** | 1.2 |
| 1,000 samples of 25 qubits and 113 cycles, beside one amplitude | not timed | 10.5 s; 6.6 s again | 8.5; 7.1: 1.2 times at most | 3 |
| the same, 20 cycles | | 1.58 | 0.83: 1.9 times | |

**The unchecked aim is missed.** The processor's multiply-adds allow 13 ms, and OpenBLAS takes 24 to 29. On one Ice Lake core our inner loop is level with OpenBLAS's; adding patches to the sum took 17% more, packing 13%, and the pass for NaNs 4%.
The figures above already leave out the random rounding and the care for lopsided sums, which a bound does not need. What is left on 32 threads was not profiled.
numpy makes no pass for NaNs (64 MB, about 2 ms), and can reuse its last result's pages, where we get 32 MB of new ones. Eight threads would each clear the same huge page, so those are now supplied first; that was not timed.

On one Ice Lake thread, in 12 alternating runs, the unchecked product takes 1.14 times numpy's processor time. Of ours, 77% is the inner loop, 9% packing, 5% adding to the sum, and 3% the pass for NaNs; most of the rest is new pages.
On three of its cores, `bench/run calls` gave 133 ms against 123, once: 1.08 times. The 32 threads of a Zen 3 were not timed again.
On one thread, with both held to AVX2, it takes 1.21 times; with tiles of 128 columns 1.31, and of 384 columns 1.22. So the tiles stay. Narrow ones could still gain on a Zen 3, where two threads' panels of 372 KB share 512 KB of cache. That was not measured.

## Batched and elementwise products

Shapes that nothing had been tuned to, in seconds on three busy cores, checked:

| | numpy | Harrow | why |
|---|---|---|---|
| `abcd,dbef->fcea`, complex, all 40 | 0.38 | 0.31 | |
| a gate on 2^23 amplitudes | 0.08 | 0.17 | |
| a 4000 × 4000 matrix times a vector | 0.004 | 0.05 | three passes, and compensated sums |
| an inner product of 9 million | 0.004 | 0.41, then 0.16 | The bound first ignored that compensation, and so failed. |
| 64 products of 200 × 200 | 0.02 | 0.44 | Each is judged by itself, on one thread. Taking fewer logarithms showed no gain under load. |
| a transpose, and row sums, of 3000 × 3000 | 0.07, 0.008 | 0.46, 0.54 | Two runs. A leaf's own sums are exact. |
| `ab,ab->ab`, 1500 × 1500 | 0.01 | 1.2 | Each element is a matrix product, a task and a problem. |

| way to mend that | outcome |
|---|---|
| Fewer logarithms and passes in the usual engine | Tried above. Two runs, their sums' files and a record for each problem remain: 50 to 800 ns for an element, where memory needs about 2. |
| The lone product, once for each of a batch | Kept for matrices with sides from about 10. Each has its own bound and audit. The threads share the batch, or each product if there are few. |
| One loop for each index, over boxes that fit the cache (`execute/loop_nest.h`) | Kept for up to four tensors with few terms for each element. It needs no reordered copy, and takes sums within a tensor and diagonals too. It is scalar code. |

Cauchy and Schwarz would not do for the loops. Among 100,000 random sums of 30 terms, one is usually 100,000 times smaller than the rest, and each must meet the tolerance by itself.
So they use the sizes of the partial sums, which need no count of roundings and so hold for any order of the loops. An entry that is still in doubt is made again in long doubles.
If the processor then flags no rounding, it is exact, as the zeros among sums of whole numbers are. Any remaining doubt, any underflow, and a problem below 2^-900 of the largest send the whole job to the usual engine.

The loops have no audit, and so take no job of 10^11 flops, from which other `bounded` jobs are audited. That is a loss: these jobs were `measured`, or audited as lone products, and a faulty processor raised `Inexact`. `verify=True` still does that.

Python then took longer than the engine, to find each problem's error. It now waits until one is asked for. numpy also widens a few large arrays of other types beforehand: 47 to 15 ms for two of a million floats.

Milliseconds on three busy cores, checked and real; the best of up to five runs. numpy's is the best of `matmul`, and `einsum` with and without `optimize`.

| | numpy | before | now |
|---|---|---|---|
| `ij,ij->ij`, sizes 1500 × 1500 | 6.0 | 1,828 | 11 |
| `bij,bjk->bik`, sizes 64 × 200 × 200 × 200 | 17.0 | 327 | 27 |
| `bij,bjk->bik`, sizes 100000 × 4 × 4 × 4 | 11.2 | 317 | 22 |
| `bij,bjk->bik`, sizes 4000 × 20 × 20 × 20 | 4.3 | 202 | 11 |
| `bi,bi->b`, sizes 100000 × 30 | 5.2 | 814 | 14 |
| `bi,bi->b`, sizes 2000 × 2000 | 6.9 | 228 | 18 |
| `ib,ib->b`, sizes 2000 × 2000 | 5.7 | 298 | 20 |
| `bij,bj->bi`, sizes 1000 × 60 × 60 | 2.9 | 65 | 11 |
| `ij,j->ij`, sizes 1500 × 1500 | 4.2 | 474 | 10 |
| `ij,i->ij`, sizes 1500 × 1500 | 4.7 | 207 | 10 |
| `bi,bj->bij`, sizes 1000 × 50 × 50 | 4.4 | 229 | 8 |
| `ij,ji->ij`, sizes 1500 × 1500 | 9.0 | 2,017 | 14 |
| `ij,j->i`, sizes 3000 × 3000 | 1.8 | 22 | 14 |
| `i,i->`, sizes 9000000 | 4.5 | 156 | 18 |
| `ij->ji`, sizes 2000 × 2000 | a view | 218 | 40 |
| `ij->i`, sizes 2000 × 2000 | 3.7 | 261 | 8 |
| `ij->`, sizes 2000 × 2000 | 3.6 | 356 | 8 |
| `ii->i`, sizes 2000 | a view | 5 | 4 |
| `ij,ij,ij->ij`, sizes 1000 × 1000 | 3.2 | 981 | 6 |
| `bi,ij,bj->b`, sizes 20000 × 50 × 50 | 4.9 | 171 | 49 |
| `bi,bij,bj->b`, sizes 2000 × 40 × 40 | 3.2 | 168 | 9 |
| `bhqd,bhkd->bhqk`, sizes 8 × 8 × 128 × 128 × 64 | 27.3 | 184 | 10 |

The pass for NaNs reads every input once more, so twice numpy's bytes are the least that this design moves. The rest is new pages for the sizes of the partial sums, and scalar loops.

A test of random networks found one wrong result before this landed: a real tensor with a repeated index was widened to complex by its indices' strides, and not flat.
Afterwards 1,112 random networks of up to seven indices were within their errors against long doubles, problem by problem.

Still slow: a chain of larger batched products takes the usual engine. `bij,bjk,bkl->bil` with 400 matrices of 50 × 50 takes 22 times numpy's time. A bound would have to carry the first product's error through the second.
