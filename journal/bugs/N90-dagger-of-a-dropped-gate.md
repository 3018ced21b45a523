# N90. `dagger=True` on a gate that quimb's split drops was missed

Found by a developer, while fixing or checking other bugs.

## How it showed

Among random quimb circuits with tiny angles, one with a lone `dagger=True` on a weak RYY was off by 1.2e-11, twice as much as quimb's own truncated state.

## Cause

`circuit.gates` does not record a gate's own `dagger` or `transpose`, so W7's fix read them off the numbers in `psi`. If the split has dropped all but the identity, those are the same with and without them, and the gate was taken as it is listed.

## Fix

The numbers are the same, but the order of the axes is not: quimb leaves the second half's input before its output just when it has transposed the gate, as both options do.
So a gate that was not turned is known not to be, and one that was is taken in the turn that fits its numbers.

If `dagger` and `transpose` both fit and differ, the circuit is refused. Nothing can tell those apart: for RXX, RYY and FSIM at an angle of 2e-11, the two circuits have the same gates, the same order of axes and the same bytes.

## Test

`test_the_only_dagger_of_a_circuit_counts_even_on_a_very_weak_gate` and the two after it, in `tests/test_circuit_objects.py`.

## Cost

A dropped gate of that kind which has either option needs `gate_contract=False`, also if the option is the whole circuit's. A weak gate with no option is no longer refused for another gate's `dagger`.

Checked independently of the code: of 3,000 random circuits with angles down to 1e-17, none was wrong, and none without `dagger` or `transpose` was refused under quimb's default options. Nor were transforms of 60 qubits
made of CU1, CRZ or RZZ. With `dagger=True` on every gate, those of CRZ and RZZ are refused as said above, and that of CU1 is read.
