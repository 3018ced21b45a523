# Environments

**The problem.** A norm is only a denominator. The energy of `strip` would have been 3,829 contractions, and a gradient one for each tensor.

## What is differentiated

| way | why not, or why |
|---|---|
| The contraction tree, giving a graph for the planner | The layout search, the memory bound and the check of plans all assume a tree. |
| The finished program (chosen) | The backward sweep can retrace the forward layouts, so it needs no search. |

The program is differentiated inside the layout search, for each block size that is tried. So the memory bound and the cost model judge the
whole job, and slicing, the choice of the gang and the wording of refusals needed no change. The executor gained three operations, and one rule: a value
lives until its last use. Checkpoints needed nothing more, since a snapshot is only a live value.

An operand's environment needs the running tensor before its step and the adjoint after it. As an ordinary multiply that would make every
intermediate whole. One operation therefore takes each block forward through its phase, keeping a tape, and then backward. It ends with no exchange, and an
ordinary phase with no steps follows it. That costs one more pass over memory, and leaves the exchange's proof of freedom from deadlock as it is.

## Snapshots

They are spaced as in Griewank's binomial checkpointing, in memory alone. Planned for 64 nodes of 128 MiB, against the value alone:

| | `strip` | `strip --plain --real` |
|---|---|---|
| snapshots where phases happen to end | refused: needs 103 nodes | 6.5 times the flops, 57 nodes |
| phases also cut wherever the tensor is narrow | 8.1 times, 61 nodes | 5.9 times, 43 nodes |
| and the best of three guesses at a snapshot's size | 6.5 times, 57 nodes | 5.6 times, 52 nodes |

Our wrong guess was that phases end between rows. They end in the middle of them, where the tensor is four times larger. The planner could already cut a
phase at a narrow place for the sake of checkpoints, and now does so at every such place.

The spacing assumed that a snapshot is as large as the typical tensor, and so placed too few. Taking the size from the nearest narrow place was erratic: 7.5 times in
one form, and a refusal in another. Building a schedule is cheap, so three guesses are now tried and the one with the least work is kept. `deep` then
takes 5.1 times the flops of its amplitude, and `compact` 4.0.

Snapshots on disk would give about five times the room on these nodes. We did not build them: they would have to be lost and rebuilt apart from
checkpoints, which is a second kind of recovery.

## Expectation values

Multiplying a site's environment by the operator and the ket is the textbook way, but its error depends on the state's gauge, and it gives no bonds. Instead an identity
is put between the ket and the bra of a site or a bond. Its environment is the reduced density matrix, whose entries are at most its trace. So an error relative to that
environment's largest entry is an error relative to the operator's norm, and a term that vanishes needs no special case.

Bonds were first packed into whichever job had their sites free. The edge columns' bonds then fell out of step with the others, and the ragged pattern made
one job 16 times as dear: the energy of 8 × 23 complex sites took 367 times the flops of its norm. With only parallel bonds in one job it takes 55.

**The target for a whole energy, 50 norms, is missed.** For a complex PEPS of 12 × 17 on 64 nodes of 128 MiB, the two jobs for bonds along the sweep's cut are planned at 9 norms
each. The two for bonds across it need tensors four times as large, no longer fit, are sliced, and take about 110 norms each. The next idea is
to carry one site's open indices through only the next row, inside the backward sweep, instead of through an identity that the whole sweep must make room for.

The central bond of 30 × 11 sites of Hasik's D = 2 Heisenberg state gave -0.66023109179 a site, against the published -0.66023109348 of the infinite lattice.
