# N463. A long evolution of eight qubits or more raises `Inexact` for amplitudes that are right (open)

Found by a tester.

## How it showed

While attacking the fix of [N520](bug-N520-computed-gates-outside-the-check.md), which brought it. In an Ising quench of 8 or 9 spins to a time of 50, as one `PauliEvolutionGate`, 6 of 31 amplitudes that were right to 1e-12 raised it. At a time of 100 only 4 of 15 were that exact, where all had been.

## Cause

From eight qubits on the exponential is computed in doubles, by squaring, and its error is counted with a margin of eight.

## Fix

None. A smaller margin was considered, but could make an estimate too low. N520's fix stays, since the old bug gave wrong amplitudes with no alarm.

## Test

`test_a_long_evolution_of_eight_spins_raises_no_false_alarm` is expected to fail.

## Cost

None.
