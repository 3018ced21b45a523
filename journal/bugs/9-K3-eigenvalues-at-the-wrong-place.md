# K3. Eigenvalues passed at the wrong place

**Fixed.** An independent test of sweeps and eigenvalues found it in format 9.

| row | what passed |
|---|---|
| Hard squares at activity -1, width 5 | `eigenvalues(2)[1]` was 1, for 0.809+0.588i. With a raised tolerance no entry raised at all. |
| The channel of a spin that precesses by 0.001 | `eigenvalues(1)` was exp(0.001i), for 1. |
| Hard squares at activity 10^4 | Two entries had each other's signs, though their moduli were ten ties apart. |

## Causes

1. Each place was judged alone, by whether the runs agree on it. Roundings split a Jordan block into 1 + 1e-8 and 1 - 1e-8 in every run, so every run shifted the others alike.
2. Ties were sorted by real + imag / 1024, which is not the manual's order if the real parts are close.
3. The search widens a tie to 2^-48 of the row's norm, since it could not end otherwise. Nothing told the verdict that it had.

## Fix

`execute/krylov/places.h` has the order, and the doubt of each place. `execute/accuracy/outputs.h` passes a failure on to later eigenvalues that its error reaches, and to their vectors.
[The decision](../decisions/sure-places.md) has the options and the trials.

Tests: `src/execute/krylov/places.test.cc` and `tests/test_eigenvalue_places.py`.

## Cost

Two more Schur forms of the small matrix for each run. 1,360 searches took 137 s, and 140 s before, in 2,973 runs against 2,995.
Eigenvalues that share their modulus with a defective one now all raise. So does a pair like λ and −λ below about 10^-4 of the row's norm, unless `tolerance` or `atol` widens the tie.

## The first fix was incomplete

An independent test of that fix found a row with exactly 1, 1 (a Jordan block), i, -i and 1/4, whose `eigenvalues(2, atol=1e-4)[1]` was i, in 10 of 70 bases.
Its suggested cause was right, and is the first below. Random defective rows with exactly known spectra then showed three more. In those a block had no width, so that only its discs, which are too small, stood for it.

| cause | cure |
|---|---|
| A shake is scaled back to first order, but a block moves as a root of it. So i surely preceded 1 - 1e-8. Only the doubt between 1 + 1e-8 and i had covered that, and a wide tie removes it. | The disc of each member of a cluster reaches the cluster's head (`places.cc`). |
| A block's first-order reach took in a far larger eigenvalue, beside which its coupling looked small. | Each smaller cluster within that reach is tried too (`clusters.cc`). |
| The Ritz value nearest to a block's member was a sound copy, and lent it a condition number of 1. | The distance to that Ritz value counts as a move. |
| Of two equal blocks a start shows only one, so a locked member of the other looked sound. | A value's neighbours are tried if a shake could move one of them onto it. |

Tests: `test_a_wide_tie_lets_no_eigenvalue_pass_at_a_place_of_a_jordan_block` and `test_a_member_of_one_of_two_equal_jordan_blocks_is_not_taken_for_sound`.
It costs no new alarm in 96 physical rows. A search for 32 copies of one eigenvalue takes 0.4 s longer than in format 9.

## A lead that was ruled out, by reading

LAPACK's `dtrsen` gives INFO = 1 if two blocks are too close to swap, and `Schur::bring_forward` goes on. It may: the form is still a Schur form, with its eigenvalues listed anew, so its leading vectors span an invariant subspace, only of other eigenvalues.
Each caller reads the values from the form afterwards. If a wanted one is let go in this way, the next start finds it again, and a discarded one counts as a rival for each place. The verdict and the vectors use only complex forms, whose swaps cannot fail.
