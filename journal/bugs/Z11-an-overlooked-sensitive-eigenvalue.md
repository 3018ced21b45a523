# Z11. A sensitive eigenvalue was overlooked by every run

**Fixed,** before any release. The remainder at the end was [fixed in format 10](9-Z11-a-start-that-roundings-emptied.md).

A chain of 6 to 12 states, closed by a link of 1e-16, has eigenvalues whose modulus is a root of that link. Beside it was an ordinary eigenvalue, up to 3% smaller.
`eigenvalues(1)` gave that smaller one, with an estimate of 1e-11, in 3% to 20% of 200 trials for each of nine chains.

## Cause

A search excludes larger eigenvalues only for the row as its roundings have changed it. Those are as large as the link, and often shrink the chain's eigenvalues.
If that happened in the answer and in its first check, both found the ordinary eigenvalue, and agreed to the last digits.

## Fix

At its end a search adds 256 last places to each entry of its projection, with random phases, twice (`Search::rises`). The rise of the modulus at each rank, scaled back to one last place, is that eigenvalue's least doubt.
None of the 1,800 trials now passes. For a normal row the rise is below the doubt that there was.

It has a price. A pair with a condition number of 8,000, in a row whose norm is 1,000 times those eigenvalues, passed rightly before, and now raises. Of about 170 other spectra, none gained an alarm.

Only the Ritz values that the projection has kept are shaken. A sensitive eigenvalue that a restart has discarded is still unseen.

Test: `test_a_sensitive_eigenvalue_that_roundings_shrink_is_not_overlooked`.
