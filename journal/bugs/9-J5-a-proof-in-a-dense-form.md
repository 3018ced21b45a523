# J5, J6. A proof or a check can cost far more than the manual says

Open. Found by an independent test of accuracy at `37f04efe`. No number is wrong. No fix has been tried yet.

- **J5.** A norm whose tensors are diagonal in their bonds is proved in a form of 75,000 times the flops of its usual one. A proof is sought before the forms are ranked, and with bonds of 2 it is given no rival (`plan_best_form`). `test_no_proof_is_chosen_that_takes_far_more_flops_than_the_usual_form` is expected to fail.
- **J6.** The check of textbook Ising lattices takes 5 to 14 times as long as the unchecked job, where the manual gives 3. It depends on the basis of the bonds, and on the size. It is not traced.
