# Z32. A high tolerance mixed the eigenvectors of a close pair

**Fixed,** before any release. [K4](9-K4-each-output-has-its-own-goal.md) narrowed what was left.

The two leading eigenvalues of an ordered Ising row were 2e-9 apart. With `tolerance=1e-4`, a vector was off by 1.9 times its largest entry, with an estimate of 2e-14.
The manual itself sends users there: it says to raise the tolerance if the gap is small.

## Cause

Eigenvalues within a 64th of the tolerance counted as copies of one. All runs then took the same random basis of their joint space, and so agreed.

## Fix

A search for vectors works to the default tolerance at most, whatever the verdict allows. So raising the tolerance no longer changes which eigenvalues count as equal. It no longer shortens such a search either.

Narrowing only the tie of the vectors was reasoned about. In a row that is not normal, true copies differ by about the residual, and a loose search would then raise for them.

## What is left

Eigenvalues that agree to 1.6e-12 still count as equal, and their vectors are mixed with no alarm. Doubles could give those vectors to four digits at best. The manual now states the figure.

Test: `test_a_high_tolerance_does_not_mix_the_vectors_of_an_ordered_magnet`.
