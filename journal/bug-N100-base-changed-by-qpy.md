# N100. A controlled gate from a QPY file got a wrong amplitude

## How it showed

A controlled, inverted `StatePreparation` was saved with `qpy.dump` and loaded again. Harrow's amplitudes were then off by 0.9, and qiskit's own were unchanged.

## Cause

The fix for [W6](README.md#bugs) reads a controlled gate from its base, since its definition is only a synthesis. A QPY file keeps the definition, but forgets that the base was inverted.

## Fix

A controlled gate of up to 12 qubits whose base is not made of standard gates is compared with its definition, on one random state. If they differ by more than a synthesis explains, the circuit is refused, with the advice to `decompose` it.

## Test

`test_a_controlled_gate_whose_base_a_qpy_file_has_changed_is_not_taken_on_trust` in `tests/test_circuit_objects.py`.

## Cost

qiskit simulates each such gate once. Larger gates are not compared, and nor are those that hold a `PauliEvolutionGate`, whose Trotter steps may rightly be far from it.
Those are refused if they hold one of the two kinds of gate that QPY has been seen to change, `StatePreparation` and `QuadraticFormGate`, even if they came from no file. `test_nor_is_one_that_also_holds_an_evolution` shows that.
