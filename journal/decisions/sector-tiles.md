# Sector tiles: symmetric tensors in the one engine

*[Slabs and the mirror](sector-slabs.md) and [environments and slices](sector-environments.md) came later, and have the present figures.*

**The problem.** On symmetric networks the dense engine did 4 (Z2) to 335 (U(1)×U(1)) times the nonzero flops. Real sectors are tiny and unequal, such as (1,2,1), so blocks for BLAS are no help.

All times here are from a machine that was shared and overloaded, so that the same run varied by 30% and more. They are single runs unless a range is given. Flops, bytes and padding are exact.

## The design

A sector phase is an ordinary `Phase` whose `Run` has other passes. Its values have modes that only count blocks, pieces and elements. The exchange, captures, stages and the scheduler did not change at all.
`FusedPass` gives dense and sector passes the same scaling, second attempt after an underflow, and error estimate. Sums that need care go to the dense kernel.

### Layout: a trellis, and not boxes

The prototype kept one box for each tuple of charges of a few super-legs, which suits a square lattice alone. Here the allowed entries are in plain row-major order, and a trellis gives addresses.
Any legs can then be active, so circuits and irregular lattices need no special case. Legs are kept in the order of their next use, which makes most gathers whole rows.

### Blocks: dealt, and not rounded up

| largest block over the mean, on 32 blocks | each block gets 1/B of every sector, rounded up | **states are dealt like cards** |
|---|---|---|
| `u1` | 1.36 (3.2 on 128 blocks) | 1.03 |
| `hubbard` | 2.43 | 1.05 |
| `half-filled` | 1.35, and 1.9 in pieces | 1.03, and 1.07 in pieces |

The first is the commit "Find abelian symmetries, and store only the entries that they allow". It had been counted at 4% to 17%, but for a cut of half of all legs. A phase that is worth an exchange leaves only about four legs untouched.
Dealt blocks differ in shape, but only in their trellises' counts, which one backward sweep redoes for each block.

### Orders: plain sweeps, flattened

Flattening the dense planner's best tree was the first idea. Its corner blocks, entered from the top down, made `hubbard` 5e11 elements wide in place of 1.2e7.
So two plain sweeps are candidates too, and each branch is also tried in a greedy order. For circuits the dense tree still wins, by its fused gates: 2.8e10 units of work against 4.0e10.

### Smaller changes

| change | effect |
|---|---|
| Pieces an odd number of cache lines apart, neighbouring states in one hand, and vector copies (together) | Z2, D=2, 32 blocks: 1.2 s to 0.7. Packing had been half of the time. |
| A kernel for up to 16 terms that reads rows through their table | U(1)×U(1): 4.1 s to 2.7; U(1), D=3: 1.9 to 1.4; Z2: none seen. Within the noise of that hour. |
| Moving runs of lanes, in tiles that straddle two stretches, and fusing legs to 256 values (together) | 2.7 s to 2.1, and 1.4 to 0.9 |
| **Lost:** listing a tile's cache lines and requesting them during its steps | 0.60 to 0.67 s against 0.47 to 0.48 without (Z2); 2.06 to 2.12 against 1.90 to 1.96. The walk, and not memory, was the cost. See "Request a sector tile's cache lines during its steps". |
| Tiles of 2^13 states for Z2, not 2^14 | 0.79 s to 0.60. For D=3 that size took 2.9 s against 1.2, so others keep 2^14. |
| Ket and bra apart for Hubbard's D=4 | 1.9e10 flops against 2.7e10, and no faster. |
| A cut has no more blocks than states | One growing phase of a 27-qubit circuit had dealt 2 states to 64 blocks, so no plan fitted and the job ran dense. |

## Where it stands

`bench/run NAME --small --verify no`, against the same with `--no-symmetry`. The 32 nodes shared **three** cores, so gangs were small and filled their caps, and the peaks say nothing of memory.
The dense runs of `u1` and `hubbard` use the real form, which already halves their bytes.

| workload | running, s | gain (target) | flops gain | bytes sent gain (target) |
|---|---|---|---|---|
| `z2 --real` | 2.38 against 3.26 | 1.4 (2) | 3.6 | 2.1 (1.9) |
| `u1` | 5.15 against 29.3 | 5.7 (7) | 12.6 | 2.4 (5) |
| `half-filled` | 1.29 against 4.12 | 3.2 (7) | 22 | 4.2 (5) |
| `hubbard` | 2.0 against 20.6 | 10 (25) | 50 | 8.1 (15) |

Real norms of 16 rows on **one** core, at best. The peers' and the prototype's figures were taken earlier, on two cores, and were not repeated.

| family, width | sectors | prototype | symmray | YASTN |
|---|---|---|---|---|
| Z2, D=2, 11 | 0.47 | 0.61 | 6.8 | 15 |
| Z2, D=4, 5 | 0.89 | 0.75 | 7.1 | 5.7 |
| U(1), D=3, 7 | 0.72 | 0.91 | 4.9 | 6.5 |
| U(1), D=4, 6 | 4.6 | 3.2 | 31 | 45 |
| U(1), D=7, 4 | 12 of CPU, on a core shared with tests | 4.4 | 29 | |
| U(1)×U(1), D=4, 6 | 1.9 | 1.05 | 5.6 | 12.7 |

**The roofline** is memory. That Hubbard norm makes about 45 passes and 30 copies of 94 MB: 14 GB read and written, or 1 s at an assumed 14 GB/s a core, against 0.3 s of arithmetic.
Arithmetic is a quarter to a third of a profile. So time gains about as much as memory does, and never as much as flops.

## What remains, by expected gain

1. **The mirrored half of a complex norm.** It is the missing factor of two in `u1` and `hubbard`. With a Hermitian boundary T, one can store the real M = Re T + Im T on the same entries, but a step then couples each lane with its mirror image.
   The simpler way: keep only the states y of the cut legs with y ≤ mirror(y), and let `PiecePass` write the conjugates when the cut changes. Cuts must then take kets and bras in pairs, and deal y and its image to one block.
2. **Environments,** so that energies gain. The backward step is a `SectorStep` with its summed and made legs exchanged, on an adjoint with negated charges. What is new is an operand's adjoint:
   for each `Product`, the sum over groups and lanes of input row times adjoint row. `backward/differentiate` must carry `sector_phases` along. The all-ones anchor of `expectations` breaks the symmetry, and must conserve charge.
3. **Fuse the two `PiecePass` copies into the neighbouring passes.** They are 12% to 25% of the time. A lane's piece is known from its digits, so the walk needs only one base address for each lane.
4. **Slices.** A sliced value changes its neighbours' totals, so slices differ in shape. Deal the sliced states like a cut that lasts for the whole program.
5. **Two sweeps that meet.** Open legs in the middle of a strip are now carried to its end.
6. **Z2 by rewriting,** with charges as hyper-indices, was not built. Its prototype took 0.33 s on two cores where sector tiles took 0.61, and it would get the generated dense kernels, environments and slices for free.
7. Audits and the probe (`can_audit`) are off for sector plans, which are checked by a full second run. A plan that finds a symmetry and then runs dense is searched for twice.

## What was checked

1,125 seeded random networks agree with numpy, a quarter of them near misses: 625 on gangs of one to four, and 500 without a cluster. About nine in ten of such networks run in sectors.
1,000 random abelian and fermionic ones agree with symmray; those are small, and run dense.

It has run only as processes on one machine, on up to 32 nodes. Its AVX2 code was run on three networks. `night --symmetric` was not timed: all of its 22 symmetric jobs get plans in sectors, and five were run to their values.
