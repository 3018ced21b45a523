# N1020. An operator of the wrong shape was taken if it had the right number of entries

`expectations` gave a value for a 2 × 8 matrix on two spins, and for a vector of four on one. It counted the entries, and reshaped them.
The first half of an operator's axes must now have as many states as its sites, and so must the second half.

The same walk through the calls, with 82 good and bad inputs, with and without a cluster, found smaller faults:

- A list of samples with one of another shape got numpy's words, which name no sample.
- A negative `tolerance` was quoted as the share that a job gets, -0.25 for -1. Text in its place, or a number or nested list for `sites`, raised an unrelated `TypeError`.
- `contract_many` and `amplitudes` took the client only by keyword, unlike their neighbours.
- quimb's local Hamiltonians were refused, though their `terms` were taken.

Tests: `test_an_operator_that_is_not_square_a_bad_tolerance_and_bad_sites_are_refused`, `test_a_sample_of_another_shape_is_named` and `test_quimbs_hamiltonian_stands_for_its_terms`.
