# N1072. An MPO whose energy is zero had no gradient

Found when `energy_and_gradient` was checked independently of the code. The Ising MPO in the state `++++`, a usual start of a descent, raised `Inexact`. The same terms in a dict did not, nor did `expectations`.

## Cause

An MPO's only scale was the energy itself, so the tolerance was relative to zero.

## Fix

If the energy cancels, one more job bounds the operator's norm from below, as in `expectations`. The test is in `tests/test_observables.py`.

Left as it is: an MPO that is itself zero by cancellation, such as `H - H`, raises `Inexact` in both calls.
