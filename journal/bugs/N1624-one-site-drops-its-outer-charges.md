# N1624. One site that had dropped its outer charges was numbered as a smaller spin

Found by an independent test of the clients. After `compress()`, the end of a chain of spins 3/2 listed only ±1. Every sample then had the probability 0.

## Cause

A spin's charges within a larger spin's were always taken for a chain of mixed spins.

## Fix

They are so only on a sublattice, which is two or more sites and 30% of all, and only if some such site's bonds would allow the outer charges. Otherwise the state is refused, unless [symmray cannot have pruned it](N1434-a-charge-that-every-site-dropped.md).
Charges such as −1, 1, 3 no longer pass for a whole spin either.

## Test

`test_a_spin_that_some_sites_have_in_part_is_not_taken_for_a_smaller_one`.

## Cost

A single spin 1/2 among spins 3/2, or a mixed chain with the smallest bonds, is refused until its sites list the same charges. A projection of a whole sublattice onto ±1 still passes for mixed spins.
