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

## A lead that was ruled out, by reading

LAPACK's `dtrsen` gives INFO = 1 if two blocks are too close to swap, and `Schur::bring_forward` goes on. It may: the form is still a Schur form, with its eigenvalues listed anew, so its leading vectors span an invariant subspace, only of other eigenvalues.
Each caller reads the values from the form afterwards. If a wanted one is let go in this way, the next start finds it again, and a discarded one counts as a rival for each place. The verdict and the vectors use only complex forms, whose swaps cannot fail.
