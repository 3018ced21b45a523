# A1. The signed mirror took an imaginary weight for a real one

Found by an independent test of symmetric networks. A fermionic norm with the weights (1, i) on a site, or with a factor i, was off by 0.1 to 15% and claimed 3e-13, also with `verify=True`.
The real form of fermions rested on the same search, and gave exactly 0 for such a factor.

## Cause

A fermionic bra is its ket's conjugate up to signs, and a site's sign is the product of its ket's and its bra's. For a tensor that is its own image, that product was a square, so an imaginary entry passed as a real one.
The search's last comparison used the same product, and the second run used the same mirror.

## Fix

- A tensor that is its own image must be Hermitian.
- `mirror_holds` tests every mirror, bosonic too, against the definition and with none of the search's code. If it fails, the job runs in sectors without the mirror. The search's mistake alone would now cost only the saving.
- A member checks the weights and operators of a fermionic mirrored plan before it runs it (`require_sound_mirror`). A wrong plan of format 7, stored or made by an older node, fails with a message that asks for the job again.

A wrong *real form* of format 7 cannot be computed again, nor even be told from a right one: its leaves have replaced the user's, and (1, i) has left the same as (1, 0).
So such a job goes on only if its leaves show that it had nothing to lose (`may_have_lost_imaginary_parts`): it has no symmetry, or is parted, or each site has just the zeros of a bare norm. Any other fails, on a member and on the node that adds it up.
Our own real forms carry a label, which older nodes ignore. An added field would have kept them from running the plan.

## Tests

`test_a_fermionic_norm_may_have_complex_weights_and_factors`, of which six cases failed before; `MirrorCheck.*` and `OlderMirrors.AStoredPlanThatHalvesAnImaginaryFactorIsNotRun`.
`tests/test_older_work.py` restores a backup of format 7 with two wrong real forms, which were reported as done before, and two right ones.

## Cost

Planning a symmetric norm reads its tensors twice more. A norm with a complex weight takes twice the memory, as it always did for bosons.
A right real form of format 7 fails too if it is symmetric and has further zeros, as from a real weight, an operator on two sites, or a U(1) charge.

## What failed

Listing a site's entries takes D^8 steps on a square lattice, so the check sums them with random weights. Its first version weighted an index once for each tensor that has it, and so rejected sound fermionic norms.
The members first tested each weight by itself, and failed a right plan that had the factors i and -i. They now test the product of those that one phase absorbs.
