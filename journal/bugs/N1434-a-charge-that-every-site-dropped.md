# N1434. A charge that every site had dropped renumbered the states

The inference below has since been replaced by [a basis from the caller](../decisions/basis-from-the-caller.md).

Left over from [A4](A4-charges-that-symmray-drops.md). A Hubbard state with one electron on each site was sampled as 1 and 2, and as 0 and 1 once symmray had dropped the unused charges.
The first fix then refused valid states, as an independent test showed: Kondo lattices, staggered charges, and spins written as (0, 1) and (1, 0), or as 1 and 3 of Z4.

## Cause

All sites agreed, so their basis was taken to be whole. An index keeps no record of what it has dropped.

## Fix

[The manual](../../docs/symmetry.md#the-numbers-of-a-sites-states) has the rule. Two facts about symmray 0.5 give evidence beyond the lists of charges (`symmetry/evidence.py`):

- `tensordot` and `sync_charges` drop the unused charges of *all* indices, and a split's new bond has none. So neither has made an array with an unused charge on each bond.
- Without an operator, a site loses only the charges that its bonds forbid. So staggered sites whose bonds allow each other's charges were built so.

We made 12,188 small states of 25 models, new or after gates, projections and truncations. A quarter began as product states, and about half of the models were chosen for being ambiguous.

| rule | right | refused | numbered as another model |
|---|---|---|---|
| Numbers of particles must count from 0 (the first fix) | 4,648 | 7,111 | 429 |
| **Also spins, parts of a listed basis, and the evidence** | 6,690 | 5,063 | 435 |
| Also symmray's Hubbard basis for all fermions that fit it, and ±1 in Z3 | 6,876 | 4,481 | 831 |

Of the 1,500 new states, 600 were refused and now 88 are. Most of the 435 are product states, or nearly, of models with two kinds of site. A Néel state of one kind has the same arrays.

## What has no cure

A function of the state cannot give two answers for equal arrays. The tests show such pairs.

- A pruned Hubbard state equals a Kondo state. Both are in use, so both are refused once a gate or `compress()` has touched them.
- A spin 3/2 that has lost ±3 equals a spin 1/2, down to its pickled bytes. To refuse it would refuse every spin 1/2, so it keeps the numbers of `to_dense()`.
- The same holds for two species of bosons that have only (0, 1) and (1, 0) left, and for a Z4 clock with only 1 and 3. Each has the bytes of a spin 1/2 that is written with those charges.

## Attempts that failed

- An index's `linearmap` is cleared when a charge is dropped. But most new indices have none, and it is built again whenever it is read.
- An unused charge on *any* bond, as the sign of a new array, renumbered 9 states: a truncation leaves such charges.
- Equal bonds throughout, or the constructors' labels, had no such error in the trials, but no argument either.
- Refusing those bosons and clocks where a site's bonds would allow the other charges catches a projected chain, but only until it is compressed. It also refuses a compressed PEPS of true spins, in both groups.

## Test

`tests/test_site_bases.py`. `test_such_a_state_keeps_its_numbers` is expected to fail.

## Cost

Bosons of two species that have only (0, 1) and (1, 0) left on every site are numbered as spins, and so is a Z4 clock with only 1 and 3. That includes Z2 x Z2.
The first fix refused them, and those spins too. Of the 1,940 ways in which up to four kinds of site can list parts of such a basis, these are the only four that are numbered wrongly. None that the first fix numbered rightly has changed.
