# Threads share a block without a cluster too

## The problem

`harrow.contract` was profiled on 19 networks that no workload resembles: PEPS with bonds of 4 to 16, MPS with bonds of 100 to 512, random graphs, Potts models, open qubits and environments.
The worst gap was that **a tensor of a few MiB kept one thread busy.** Its plan is made for one thread, so that no bit depends on how many there are, and further threads could only take whole blocks. Such a tensor has one or two.

## The options

| option | |
|---|---|
| Cut every tensor into 32 blocks or more | One thread would pay for it, with more exchanges and with operands packed for each block. Not built. |
| Plan for the threads, as a cluster does | The bits would depend on them again ([N447](../bugs/N447-plans-depend-on-threads.md)). |
| **Cut passes, tiles and panels for one thread, and let all take from them** | Chosen. A tile's or a panel's numbers never depended on who computes it. |

A product of 500 × 200 × 100 has only two panels. So threads may also take *slabs* of a panel's rows, which keep its dither. Each slab packs the columns again, and so has at least 16 groups of rows.
A phase is shared if that keeps about twice as many threads busy as it has blocks. The running error estimate may differ with the threads, since each weighs its own first tile.

Unchecked, on four threads of a loaded Ice Lake, as medians of three alternating runs against 05bf9aef:

| | seconds before | after | processor seconds before | after |
|---|---|---|---|---|
| norm of a 2 × 60 PEPS, D=16 | 1.63 | 1.16 | 1.63 | 1.98 |
| MPO between two MPS of 300 sites, with bonds of 100 | 2.64 | 1.34 | 2.65 | 2.66 |
| the same of 40 sites, with bonds of 256, which had two blocks | 1.42 | 1.07 | 2.92 | 2.50 |

Equal runs differed by up to a factor of two, and more threads were not timed. Planning, and reading and comparing the leaves, stay on one thread, and were over a third of the second row before.

## What the other profiles showed

- A panel pass multiplies for 55% of its time. Adding the sums of each 96 terms takes 10%, packing columns 10%, and moving rows 11%.
- Environments are limited by memory: each step is a pass of its own. A product of 16 × 65,536 × 16 gained nothing from threads, since each packed the whole right operand. Its inner extent is now cut into segments, by its shape alone. All environments of a 9 × 30 norm then took 3.9 processor seconds on four threads, in place of 5.1.
- With AVX-512, a tile of over 4,096 rows and three stages has no room for wide rows, and takes the portable kernels. That was a quarter of a circuit's multiplying.
- The first touch of the workspace took 12 to 30% of the short jobs with large tensors, on a virtual machine.
