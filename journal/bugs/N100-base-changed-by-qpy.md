# N100. A controlled gate from a QPY file got a wrong amplitude

Found by a developer, while fixing or checking other bugs.

## How it showed

A controlled, inverted `StatePreparation` was saved with `qpy.dump` and loaded again. Harrow's amplitudes were then off by 0.9, and qiskit's own were unchanged.

## Cause

The fix for [W6](../README.md#bugs) reads a controlled gate from its base, since its definition is only a synthesis. A QPY file keeps the definition, but forgets that the base was inverted.

## Fix

A controlled gate of up to 12 qubits whose base is not made of standard gates is compared with its definition, on one random state. If they differ by more than a synthesis explains, the circuit is refused, with the advice to `decompose` it.

## Test

`test_a_controlled_gate_whose_base_a_qpy_file_has_changed_is_not_taken_on_trust` in `tests/test_circuit_objects.py`.

## Cost

qiskit simulates each such gate once.

Checked independently of the code: some 55 gates, plain, wrapped, controlled and inverted, before and after QPY. That found [N160](N160-small-change-by-qpy.md), whose fix also covers large gates and evolutions.
