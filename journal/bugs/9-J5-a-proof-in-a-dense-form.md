# J5. A proof was chosen in a form of 75,000 times the flops

**Fixed.** An independent test of accuracy found it in format 9. No number was wrong.

The state was the root of the Ising model's weights, whose tensors are diagonal in two of their bonds. With those joined, the boundary of its norm has 2^width entries. The proof needs kets and bras merged, and so 4^width.

## Cause

A proof is sought before the other forms are ranked. It was weighed against them only if the norm had a symmetry or bonds above 2, since for other states every good plan merges the sites anyway.
That forgot the three shortcuts that depend on the values: joined diagonals, split tensors, and the one run of a network without signs.

## Fix

A norm has a rival whenever one of those may apply (`may_have_shortcut`). Each test is the one that the shortcut itself begins with. A rival that needs one run no longer gets the allowance for a slow check.

Ranking the other forms for every norm would have been simpler. But it takes a second or more of planning, which a ground state with bonds of 2 would always waste.

Test: `test_no_proof_is_chosen_that_takes_far_more_flops_than_the_usual_form`, in `tests/test_proved_norms.py`.

## Cost

A norm whose tensors can be split is planned in both forms. For [J6](9-J6-a-harmless-underflow-cost-a-proof.md)'s thermal state of 11 × 130 sites, planning went from 0.5 s to 7.6 s on a busy core, beside a run of about 15 s. The proof then won all the same. The unchecked job plans for 4.8 s.
