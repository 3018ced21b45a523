# N520. A gate's matrix was rounded outside the check

Found by a tester.

## How it showed

The amplitude for flipping all of 6 spins by one short `PauliEvolutionGate` is 7e-22. It was off by 8e-5 of itself, with an estimate of 2e-13. A Loschmidt amplitude near its zero was
off by 5e-9 and called `bounded`. The same held for `HamiltonianGate`, for an annotated fractional power, and for the angle of a commuting term, a rounded product of time and weight.

## Cause

`scipy.linalg.expm` and `Operator.power` make errors relative to the largest entry. The engine took their entries for the user's exact numbers.

## Fix

`gate_functions.py` sums a power series until it changes no entry, however small, and squares the result. Up to 7 qubits it works in long doubles. The Hamiltonian's entries are
compensated sums, and an angle is an exact product. A power far from the identity is still qiskit's.

Each entry's error is estimated along the way. If it may exceed the last bit, the gate becomes `matrix + doubt * (1 - 1) * 2^53`, so the ordinary check measures its effect, on a cluster too.
In 240 random gates on 1 to 8 qubits, against whole-number arithmetic, no entry was off by more than its doubt and last bit.

Two other cures were considered. One absolute error for the whole circuit would raise an alarm for every amplitude below 1e-5, which is all of them on 40 qubits.
Arbitrary precision would take hours on 12 qubits.

## Test

`tests/test_computed_gates.py`.

## Cost

An exponential on 12 qubits took 200 s and 2.8 GB on an overloaded machine. One on 10 qubits takes 3.8 s and took 2.2 s; on 7 qubits 0.4 s and 0.02 s; on 2 qubits 1 to 4 ms and under 1 ms. A gate in doubt is twice as large, and has two small tensors beside it.
That is every exponential on 8 qubits or more, and every fractional power. An amplitude that such a gate makes by cancellation now raises `Inexact`, as it would in any network.
The errors are tracked as squares, so cancellation in an entry below 1e-160 is not seen.

A tester later measured false alarms on long evolutions of 8 qubits or more, where the work is in doubles. Of the amplitudes of an Ising chain that were right to 1e-12, 3 of 15 raised `Inexact`
for 8 spins at t = 50, 2 of 4 at t = 100, and 3 of 16 for 9 spins at t = 50. None did before, and none does for 7 spins. The matrix is also less exact there than scipy's: at t = 100, 4 of 15
amplitudes were right to 1e-12, against all 15. [N463](N463-alarms-on-long-evolutions.md) has mended that, with long doubles at every size.
