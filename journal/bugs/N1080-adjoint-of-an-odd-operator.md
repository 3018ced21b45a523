# N1080. `c.H` gave the one-particle matrix the wrong sign

Found when `correlations` was checked independently of the code, against Jordan-Wigner strings. `correlations(state, c.H, c)` gave **minus** ⟨c†ᵢ cⱼ⟩: an occupation of -0.348 for 0.348.

symmray keeps an odd array's label as a dummy mode. `.H` makes that mode dual, and moves it past the odd legs, which negates the entries. Harrow dropped the mode but kept its sign.
Without a label the answer was right, although the labels were promised not to matter. Now that sign is dropped too. The test is in `tests/test_odd_correlations.py`.

An even array is still taken as it is. So `c @ c.H` is -c c† if `c` has a label, as it is in symmray's own expectation values. Nothing in the array shows where it came from: see `test_a_product_that_symmray_has_negated_counts_as_its_entries_say`.
