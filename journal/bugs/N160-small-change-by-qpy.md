# N160. A small change that QPY made to a controlled gate gave a wrong amplitude

Found by a developer, while fixing or checking other bugs.

## How it showed

A controlled, inverted `StatePreparation` of a state near |0> was saved and loaded. Amplitudes were off by 1e-5, with no alarm.

## Cause

[N100](N100-base-changed-by-qpy.md)'s comparison let 1e-4 pass, to allow for a rough synthesis. Beyond 12 qubits, or beside an evolution, it only looked for two kinds of gate.

## Fix

The kinds of gate that QPY keeps whole are listed, and any other of qiskit's library is in doubt. Such a base is taken only if it agrees with the definition to 1e-13, or if qiskit's synthesis of it is
that very definition, number for number. The second test works at any size, and with evolutions. Otherwise the definition is used if nothing in it is approximate, and the circuit is refused if something may be.

## Test

`test_a_base_is_refused_if_qpy_has_changed_it_however_little_and_only_then` and `test_where_qpy_has_changed_a_base_an_exact_definition_is_used`, in `tests/test_circuit_objects.py`.

## Cost

qiskit may synthesise such a gate once more. Large gates that came from no file are no longer refused. A controlled `UniformSuperpositionGate` from a QPY file raises qiskit's own `TypeError`; `decompose` it.
