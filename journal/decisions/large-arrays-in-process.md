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
The next thing to try is tiles of 128 columns: two threads' panels of 372 KB share 512 KB of cache.

Shapes that nothing was tuned to, in seconds on three busy cores, checked:

| | numpy | Harrow | why |
|---|---|---|---|
| `abcd,dbef->fcea`, complex, all 40 | 0.38 | 0.31 | |
| a gate on 2^23 amplitudes | 0.08 | 0.17 | |
| a 4000 × 4000 matrix times a vector | 0.004 | 0.05 | three passes, and compensated sums |
| an inner product of 9 million | 0.004 | 0.41, then 0.16 | The bound first ignored that compensation, and so failed. |
| 64 products of 200 × 200 | 0.02 | 0.44 | Each is judged by itself, on one thread. Taking fewer logarithms showed no gain under load. |
| a transpose, and row sums, of 3000 × 3000 | 0.07, 0.008 | 0.46, 0.54 | Two runs. A leaf's own sums are exact. |
| `ab,ab->ab`, 1500 × 1500 | 0.01 | 1.2 | Each element is a matrix product, a task and a problem. |
