# N90. Open: `dagger=True` on a gate that quimb's split drops is missed

## How it showed

Among random quimb circuits with tiny angles, one with a lone `dagger=True` on a weak RYY was off by 1.2e-11, twice as much as quimb's own truncated state.

## Cause

`circuit.gates` does not record a gate's own `dagger` or `transpose`, so W7's fix reads them off `psi`. If the split has dropped all but the identity, `psi` is the same with and without them, and the gate is taken as it is listed.

## Fix

None is possible from the object: the two circuits hold the same gates and the same tensors. Refusing every gate that was dropped so would refuse the Fourier transform on more than about 35 qubits, which has no dagger at all.
The circuit is refused if any other gate shows such an option, and `gate_contract=False` is always exact.

## Test

`test_the_only_dagger_of_a_circuit_counts_even_on_a_very_weak_gate` in `tests/test_circuit_objects.py`, which is expected to fail with quimb's default.

## Cost

None.
