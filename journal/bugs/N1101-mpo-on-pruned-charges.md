# N1101. An MPO was refused on a site with pruned charges

Found when `expectations` and `energy_and_gradient` were checked independently of the code, against Jordan-Wigner vectors. After a truncation, or a gate such as c,
symmray drops the charges that have no block. An MPO was then refused: "on site 1 the operator needs 1 states". So was an MPO that had lost charges itself.

The total sizes were compared. Now the sectors are, as for a term, and the MPO is cut to each site's charges, so that a gradient keeps its tensor's shape.
The test is in `tests/test_symmray_observables.py`.
