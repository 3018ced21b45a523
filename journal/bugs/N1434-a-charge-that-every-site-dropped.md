# N1434. A charge that every site had dropped renumbered the states

Left over from [A4](A4-charges-that-symmray-drops.md). A Hubbard state with one electron on each site was sampled as 1 and 2, and as 0 and 1 once symmray had dropped the unused charges.

## Cause

All sites agreed, so their basis was taken to be whole.

## Fix

Charges that read as numbers of particles must count from 0 without a gap. Otherwise `sample` and `amplitudes` refuse the state, and name the cause. The first rule missed pairs of numbers that reach 2, as an independent test showed.

We looked for a way to take the valid states that look the same, such as Kondo lattices and staggered charges. There is none: the test shows a pruned Hubbard state and a Kondo state whose arrays are equal in every field.
An index's `linearmap` is cleared when a charge is dropped, but is built again whenever it is read.

A spin that has lost the same opposite charges, or its 0, on every site is a smaller spin, and keeps the numbers of `to_dense()`. To refuse that would refuse every spin 1/2.

## Test

`test_a_hubbard_state_that_has_become_another_models_is_not_renumbered` and `test_a_basis_that_no_site_shows_is_not_guessed`.

## Cost

Spins that are written with the charges (0, 1) and (1, 0) are refused until their sites list (0, 0) too. So are those with 1 and 3 of Z4, until they list 0 and 2.
