# Shortcuts: their premises, and why they are stable

**The problem.** A job's second run uses the same plan and the same form as its first. So it cannot see that a shortcut's premise is false ([A1](../bugs/A1-imaginary-weights-in-the-mirror.md)).
It does see a shortcut that is unstable, but then the user has no answer ([A11](../bugs/A11-mirror-let-rounding-grow.md)).

**The rule.** A shortcut's premise is tested on the values, by code that does not share the search's reasoning. If the test fails, the job takes the general path.
And its roundings must be ones that the plain contraction could have made: small beside the terms of the *same entry*. An error that is small only beside other entries is not, since a gauge or a sector can magnify it without limit.

| shortcut | premise | where that is tested | why it is stable |
|---|---|---|---|
| Sectors, and their slices | Each nonzero entry has its tensor's total charge, and charges cancel on each summed index. | `charges_are_conserved` reads every entry by a walk of its own, whatever solved the equations. `plan/check/sectors.cc` adds up each step's charges again. | It leaves out only terms that are exactly zero. |
| Environments in sectors | The same. | The same. They never use the mirror. | The same holds for the backward sweep. |
| The mirror | Each site is its image's conjugate, but for signs that cancel on every bond. Images have opposite charges. | `mirror_holds`, in exact arithmetic, and `negates_charges`. | See below. |
| The merged real form | Each site is Hermitian, or is carried with both its parts. | `is_conjugate_of_image` compares every entry, where the search used hashes. For fermions, `mirror_holds`. | It mixes an entry only with those in which a bond's two values are exchanged. `mixes_unlike_entries` requires those to be of like size ([N1200](../bugs/N1200-real-form-leaks-between-sectors.md)). A diagonal gauge scales them alike. |
| The parted real form | The same, and each stretch has only Hermitian sites. | The same. | It also mixes two values of an idle bond. `has_unbalanced_bond` requires that the bond's other end does not magnify the smaller ([N1201](../bugs/N1201-parted-form-in-a-diagonal-gauge.md)). |
| Environments of a real form | Those of the merged form, with every site Hermitian. | The same. | The chain rule is one step in long double, whose bound joins the estimate. |
| Joined diagonals | The tensor is zero wherever two of its indices differ. | `diagonal_pairs` reads every entry. There is no search to share anything with. | No value is rewritten, and only zeros are left out. |
| Splits of low rank | Each entry is the sum of its terms, exactly or to a few roundings. | `change_of` multiplies the rounded factors in long double, whatever the elimination did. Shifted runs measure what a rounded split drops. | An entry's terms are at most 128 times its size, so a zero is a sum of zeros. A rounded split that leaves a doubt falls back on whole tensors. |
| Outer products in a backward sweep | The tensor is the product of its marginals. | `is_outer_product` compares every entry. | No factor is negative, so nothing new cancels. |

## The mirror

Let M exchange kets and bras and conjugate. A phase absorbs whole sites, so it commutes with M, and it does not touch the cut's legs.
Let E be the roundings that it makes. For a state that the cut leaves out, the next phase gets what the plain contraction would have computed with the roundings ME.
For a state that is its own image, the mean gives what it would have computed with (E + ME) / 2. So a mirrored run *is* a plain run whose roundings are Hermitian, and no larger.

## What is not proved

The two tests of the real forms are thresholds, and the first draws a sample. They allow an entry's error to be 1e4 times its due at one site. They are meant to exclude structure that repeats, and so lets an error grow.
The second run measures whatever they let through. A job that fits neither as given nor with the mirror, but in a real form, gets it in spite of them, with a check.

Dropping the real forms would have been a proof. It would also double the memory of every complex norm, and refuse jobs that run today.

## What was tried

Each was compared with the same engine on whole, dense tensors. `tests/test_shortcuts.py` keeps a few of each kind, some against numpy.

| networks | cases | worse than dense tensors |
|---|---|---|
| Bosonic norms of 60 to 200 rows in a skew gauge, with Z2, Z3, Z4, U(1) or no symmetry, complex weights, factors, operators, open sites, slices and environments | 41 | none |
| Fermionic norms of 30 or 100 rows | 8 | none |
| Circuits of 100 or 300 wires, with gates that are not unitary | 48 joined, 1 split | none |
| Kets that conserve a charge by themselves, in a sector that grows slowly | | N1200 |
| Diagonal gauges up to 1e8 | | N1201 |
