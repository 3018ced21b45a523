# Generated kernels

**Passes became about 1.2 times as fast with AVX-512, and 1.07 times with AVX2. The aim of 1.5 was missed.** Odd bonds gained most, and dense circuits nothing.
These kernels were later [replaced](parts-apart.md).

## The problem

In the checked night, multiplying took 46% of the processors' time, copying tiles 10%, and the error estimate 3%. A throwaway prototype, with real and imaginary parts apart
and no guards, had made passes 1.25 times as fast.

## How it was measured

Eight phases were sampled by cost from each of twelve plans of `--small` workloads, and one block of each was replayed from cold memory, in its real pieces, with random numbers.
`plan_replay_perf` does that. The machine was a shared Zen 5, on which equal code differed by a third from one second to the next. So the variants ran as processes that took turns on one core,
block by block; they then agreed within about 2%. Figures are GFlop/s, counting 8 for a complex multiply-add. AVX2 was forced on the same processor. **No whole night was timed for this entry.**

## The roofline

| one core | |
|---|---|
| multiply-adds, AVX-512 | 108, or **144** for complex numbers in three multiplications. AVX2 has half. |
| additions, on pipes of their own | 53 |
| reading from L1, L2, L3 and memory | 344, 189, 99 and 21 GB/s |
| a 16 × 16 step within L1, portable or generated | 130, or 107 |

Every kernel had two speeds, as in the last row, while plain multiply-adds had one. We take it that a core is one of two hardware threads, though the system does not say so.

**Our first wrong guess was that the portable kernel was slow.** For sizes of 8 and 16 it is at 85 to 90% of the limit. A third of a pass went on other things: the screen for
lopsided sums 9%, copies 10%, weighing and measuring 5%, and addresses 4%.

## What was built

Rows stay 64 bytes with their parts interleaved, so tiles, workspaces, stored plans and the careful kernels are as they were. For each large step, Xbyak makes a kernel of its exact size,
which also does the work around it. Up to 16 terms it gives the portable kernel's very numbers.

| | strip | strip-3 | deep | compact | D=5 | D=2,3 | real D=2 | real D=2,3,5 | mean of 12 |
|---|---|---|---|---|---|---|---|---|---|
| before | 76 | 60 | 75 | 75 | 65 | 71 | 56 | 41 | 66 |
| generated | 91 | 83 | 75 | 78 | 86 | 97 | 70 | 58 | 80 |
| before, AVX2 | 46 | 43 | 38 | 46 | 43 | 40 | 33 | 29 | 40 |
| generated, AVX2 | 50 | 48 | 39 | 48 | 46 | 44 | 36 | 32 | 43 |

All four rows have the new layout of pieces. A check's passes gained 1.35, and single precision 1.03.

| change | gain by itself |
|---|---|
| **Long sums in stretches of 16 terms,** each from zero, in place of the answer's screen | Within L1, 1.5 for 64 × 16 and 1.8 for 108 × 9; in real numbers 1.9 and 2.3. |
| **Blocks chosen for the exact size** | With the row above, 1.15 for 9 × 18. Nothing for powers of two. |
| **Pieces laid out for their first tile** (`route.cc`) | 1.04; 1.25 on a real lattice. Tiles had read single lines 4 to 32 KiB apart. With only the lanes of doubles innermost, floats lost 3%, so twice as many go there. |
| **Fetching rows from pieces, and writing into them** | About 1% each. The time is in the memory, and only moved into the kernel. |
| **Measuring in three chains and a tree,** and not in one chain | 1.03 |
| **A check's screen by high words, for a whole chunk** | 1.04 in a check, over a fused screen of each sum. |
| **Steps up to 8 × 8 held in registers,** with their parts apart | 1.13 within L1 in a bare trial, but 1.02 on circuits. Until the reading was interleaved with the first sums it lost 8%. |
| **Leaving out zeros** of such a step, if they are half of it | 1.22 on circuits with 58% zeros. Only with AVX-512. |

Stretches change the answer's guarantee a little: a sum can drop 15 terms and 15 stretches' totals, where it could drop 15 terms. **A check must not use them.** Two totals are added
without a fused multiplication, and cancel to exactly zero; `ACheckSeldomCancelsToExactlyZero` caught that.

**Memory.** Each thread's kernels and stack count 288 KiB more in the bound. Simply adding that refused a job that had just fitted six nodes of 33 MiB. So the allowance for the rest of the
process was cut by as much, and a node of one thread has the bound that it had. In the two tightest tests of `test_memory_bound.py` the peaks then stayed 1.7 and 6.7 MiB below it.

## What failed

| variant | outcome |
|---|---|
| Parts apart in the tile, as in the prototype | A bare 8 × 8 kernel ran at 113 without its shuffles, and 112 with them. So it was not built. Intel shares a port between the two, and may differ. |
| Transposing within the last step, an element at a time ("Let generated kernels read and write single elements", and its revert) | Circuits lost up to 30%; lattices gained 4% with AVX2. **So a separate transpose is left,** where the lanes change. |
| Unrolling by 2, 4 or wholly | Nothing with AVX-512, and the kernels overflowed their cache: up to ten times slower. About 1% with AVX2, where short sums keep it. |
| Streaming stores | 5% slower. Not tried with all cores busy. |
| Requesting lines once a block, and not once a term | 4% slower. |
| Requesting a block's output lines into L1; `prefetchw`; aligned loops; three multiplications for 4 terms | Within 1%. |
| Chunks of 250 and 1,100 rows; tiles of 2,048 | 0.95, 1.01 and 0.99. They would change the workspaces of stored plans. |

## Where the rest goes

By the cycle counter, the middle steps of a pass run at 105 to 125 on lattices, and at 90 (8 × 8) and 70 (4 × 4) on circuits. The first and the last step of a pass take about twice as long as
the others, and a transposing last step three times. So what is left is mostly trips through memory.

## Left to try

- Blocks small enough that the tensor between two passes stays in L3; one tile worked in place, for an L2 of 512 KiB.
- Exchanging one lane mode at a time in registers, in some middle step, so that the last step never transposes.
- With AVX2, the shared products of two blocks at once: six sums are too few to hide the latency.
- `FusedProduct` in panel passes and sector tiles, and zeros in steps beyond 8 × 8. Large matrix products were not touched.
- The cost model still has the old speeds of long sums.
- A thread whose phase needs more than 256 KiB of kernels generates them again for each block, which is right but slow.
