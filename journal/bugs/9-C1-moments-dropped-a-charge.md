# C1. `moments` was wrong if a site of a symmray state had dropped a charge

**Fixed.** An independent test of the clients found it in format 9.

For a Z2 state with all six spins up, and M the sum of X, ⟨M²⟩ was 0 for 6, with an estimate of 1e-11. After one spin was measured, it was 1.894 for 2.894.

## Cause

symmray drops the charges that a site does not use. Each term was cut down to its site's charges first, and then raised to its powers. But X² passes through the charge that is missing.

## Fix

The powers, and the norm that the tolerance refers to, are taken with all of the operator's charges (`SymmetricState.whole_sum`). They are cut afterwards.
`correlations` already did so for its one product on a site. The other observables are linear in each operator, so cutting first is right there.

Test: `tests/test_moments_of_symmetric_states.py`. It costs nothing.
