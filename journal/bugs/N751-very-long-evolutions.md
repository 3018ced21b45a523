# N751. A very long evolution on few qubits was off by more than its estimate

Found by a tester.

## How it showed

Seven equal spins at a time of 7.7 million gave an amplitude that was off by 1.2e-10, with an estimate of 8.9e-11 and no `Inexact`. So did 64 copies of a shorter gate.

## Cause

Up to 128 rows, a product of N520 counted one rounding for a whole sum. A symmetry makes the terms' roundings equal, so they add up. N463 had mended that only for larger matrices.

## Fix

Products of every size are made as in N463, whose leading bits multiply exactly; small ones keep the rest in long doubles.

Copies of a gate have the same errors, while the check draws new ones for each. A doubt that grew with the number of copies was tried, and undone: with up to 4,000 copies the estimate covered the error seven times without it.

## Test

`test_a_very_long_evolution_of_equal_spins_is_within_its_estimate`.

## Cost

An exponential on one to three qubits takes about four times as long. Larger ones, up to seven, were not timed.
