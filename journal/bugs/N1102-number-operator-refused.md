# N1102. Products of number operators were refused on states without double occupancy

Found when [N1082](N1082-operators-and-masks-that-do-not-fit.md)'s refusal was checked independently of the code. symmray's product `n @ n` lists only the charges 1 and 2, and a site of a t-J state, or of
a polarised one, lists 0 and 1. That was taken for another numbering.

Now it must also hold that only one of the operator and the state has negative charges: a magnetisation against a count. The test is in `tests/test_symmray_observables.py`.

Left as it is: the lists alone cannot always tell. A numbering that is only shifted is taken at its word. A spin 1's Sz, with -1 and 1, is refused if all sites list only 0 and 1.
