# K4. Wrong eigenvectors passed

**Fixed,** but for eigenvalues that doubles cannot tell apart. Independent tests of sweeps and of changes of plan found it in format 9.

- With an `atol` for the eigenvalues and `verify=False`, a vector that the search had not found, and had filled with random numbers, passed. With the check, right vectors raised.
- The two leading vectors of an ordered Ising row, whose eigenvalues differ by 2e-13, came mixed, with an estimate of 2e-12 ([Z32](Z32-a-high-tolerance-mixed-eigenvectors.md)).

## Causes

The engine judged all outputs by one goal. An `atol` of 1e-10 of a large eigenvalue passes any vector of norm 1, so the engine stopped checking. The client then judged again, by an estimate with the margin of one check, or not at all.

Eigenvalues within a tie counted as copies, and every run then chose the same basis of their joint space.

## Fix

Each output has its own goal (`execute/accuracy/outputs.h`), and a vector fails with its eigenvalue. The client compares estimates only for a job with an `atol`, since stored results of format 9 need that. For a new result it changes nothing.

Eigenvalues within a tie give vectors only if the row is a multiple of the identity on their space, to within 512 of their radii. For a normal row that is 6e-14 of its norm.

The first guess was 64 radii. It raised for a true doublet of a six-vertex row, since roundings gather in the projection at each restart. These are the most radii between true copies, in searches for seven vectors of 181 rows:

| rows | radii |
|---|---|
| exclusion processes, with over 1,000 products | 206 |
| six-vertex, to width 13 | 83 |
| Ising, Potts and AKLT, to 2^17 states | 64 |
| Potts at a coupling of -30, whose "copies" do differ by 1e-13 | 4,000 |

Tests: `tests/test_eigenvalue_places.py`.

## What is left

A doublet that is split by 1e-20 and an exact one give the same products in doubles, so no search in doubles can tell them apart. To raise for both would refuse every multiplet.
`test_nor_are_the_vectors_of_any_two_eigenvalues_that_doubles_cannot_tell_apart` shows it, as an expected failure.

The commonest case is decided by a theorem. If all of a row's tensors are positive, its largest eigenvalue is simple (Perron), so that vector raises if the search sees a copy. That covers ordered Ising and Potts rows of bond matrices, at any coupling.
It does not cover their excited doublets, or the same rows as vertices with zeros. Rows without negative entries cannot all be treated so: the sectors of a stochastic row give true copies.

## Cost

None in time. Vectors of eigenvalues that differ by 6e-14 to 1.6e-12 now raise.
