# Z11 again. A sensitive eigenvalue that a restart had discarded was overlooked

**Fixed.** [Z11](Z11-an-overlooked-sensitive-eigenvalue.md) had left this case open, with no example. A random search found one in format 9.

A chain of 2 to 4 states at 1 is closed by a link near 1e-16, which lifts its eigenvalue by 1e-8 to 1e-4. An ordinary eigenvalue near -1 is a little smaller, and a crowd of 3 to 11 more lies just below that, round the circle.
With a small basis, 7 of 4,300 such rows gave the ordinary one as the largest, with an estimate of 1e-12.

Chains of up to 48 states at 0 gave no example in 600 rows: beside them nothing near passes at all.

## Cause

The exclusion is exact for the row as the products' roundings have changed it. Those can pull the chain's eigenvalue inside the circle. The shakes at the search's end would show that, but the crowd had pushed the chain out of the basis.

## What was tried

| attempt | wrong answers |
|---|---|
| Shake the projection at each restart, and remember how high a discarded value rose | 1 of 4,700. A chain of four had never been in the basis whole. |
| Void a start whose polynomial was ever as small as a rounding on the circle | All seven. The polynomial is over the last entry of a solution, and that entry has converged away before the roots are close. |
| **Bound the roundings' part in the exclusion itself** | 0 of 3,300, which include six of the seven. |

## Fix

If w is the left eigenvector for z, and x is the method's own solution of (z - A) x = r, then the roundings can change w r by a rounding times the norm of x. That norm follows from the small matrix and the discarded roots (`log_gain_of_roundings`).
At each restart, and before the search ends, it is taken at the points of the circle beside each Ritz value. If 256 last places could have emptied the start, the search starts afresh. So such a row runs out of products, and raises.
A start that ends before its first restart is left to the shakes. To test it too made the rows of the first Z11 take 4 s to raise, in place of 0.2 s.

It is still no proof: it looks only at those points, and leaves a Ritz value within 16 ties of the circle to [the rule for places](../decisions/sure-places.md).

Test: `test_a_sensitive_eigenvalue_that_a_restart_has_discarded_is_not_overlooked`.

## Cost

Two small Schur forms for each restart. The 1,360 physical searches of [K3](../decisions/sure-places.md#trials) gained no alarm and no time. A row with such a chain now takes all its products before it raises.

## Z12

[The guard for long Jordan blocks](Z12-a-jordan-block-near-the-tolerance.md) was tried on 1,034 further blocks of 3 to 150 states, with uneven links and diagonals, tolerances from 1e-11 to 0.1, and small bases. 279 passed, and none wrongly. Its constants remain fitted.
