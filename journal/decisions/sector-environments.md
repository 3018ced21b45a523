# Environments and slices in sectors

**The problem.** A job with either ran dense, so no energy gained from [a symmetry](sector-tiles.md).

## Environments

An adjoint has its tensor's allowed entries, so it is stored alike, and a step backward is an ordinary step with the operand's charges negated. Snapshots, stages and checkpoints did not change.
An operand's adjoint goes through `add_product`, one call for each matrix of each tile, which keeps the dense kernel's care for long sums.

Three jobs for the energy of a fermionic Hubbard PEPS of 6 × 4, unchecked. CPU seconds, single runs on an overloaded machine:

| | bonds along rows | between rows 1 and 2, 3 and 4, 5 and 6 | between the other rows |
|---|---|---|---|
| dense | 0.8 | 6.0 | 5.1 |
| sectors, with the tile's legs first on the tape | 0.6 | 8.1 | 12.1 |
| and orders that are also flattened into smaller sites | 0.9 | 11.2 | 5.2 |
| and the tile's legs last, so that each lane is one stretch | 0.5 | 6.3 | 2.3 |
| and the best order of each four operands | 0.6 | 6.8 | 1.9 |

The first version did 17 times fewer flops than the dense engine, and was slower. A tape holds the tensor after *every* step, and kets and bras apart, with two physical indices open, make that 16 to 256 times wider.
The dense planner merges such sites into operands of its own size. So the second job gains nothing at this width. Four more dense orders as candidates did not help it, and were dropped.

A bosonic norm fares better. On 32 nodes, with that first version, all environments of a complex Z2 norm of 10 × 16 took 0.47 s against 0.72 dense, and 19 MiB a node against 58.
For U(1), D=4, 5 × 16 they took 1.33 s, or 7.4 times the norm. The dense job raised `Inexact`, presumably because its real form mixes sectors.

**What remains.** Taking each tile forward and backward through a whole pass would keep the tape in the cache, and should gain about three times. It needs `FusedPass`'s scaling for adjoints. The mirror is not used.

## Slices

Fixing an index shifts the totals of its tensors, so slices differ in shape. The plan has room for the largest, and each slice compiles its own tables.
Dealing the sliced states like a cut would have made slices equal, but it was not built: a cut lasts only as long as no step touches its legs.

Planning compiles every different shape of a phase, up to 1,024, so the memory bound rests on no estimate. Slices share no work, so the dense plan is always made too, and the faster is kept.
