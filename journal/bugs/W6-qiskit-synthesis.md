# W6. qiskit's gates were replaced by its approximations of them

Found by the review of `6b9627d`, independently of the code.

## How it showed
A `PauliEvolutionGate` became one Trotter step, off by 0.7. `prepare_state` was off by up to 7e-7. A user's gate named "delay" was dropped.
Of the same kind: a controlled gate whose base holds such an evolution, a multiplexer's angles below 1e-10, and any gate on more than three
qubits that has both a matrix and a rougher definition.

## Cause
A gate's `definition` was taken for the gate, and instructions were told by their names.

## Fix
`circuit_qiskit.py` goes by types, and uses a gate's own numbers: its matrix, Hamiltonian, vector, diagonal or angles, or its base under its
controls. Commuting terms are exponentiated one by one, at any size. A state on untouched qubits is the user's vector. Elsewhere its other columns
exist only in the synthesis, which is then compared with the vector.

Trusting the base of a controlled gate failed in two cases, both found by comparing with `Statevector`, or by reading qiskit: `reverse_ops`
changes only the definition, and CU's base lacks its phase. Both are handled.

## Test
The first half of `tests/test_circuit_objects.py`.

## Cost
An evolution whose terms do not commute is one dense matrix, which is dearer than Trotter steps, and is refused beyond 12 qubits. An inverted,
controlled or late `prepare_state` is refused if its synthesis is off by more than 1e-13.

Checked independently of the code: some 230 library gates and circuits, and most of them inverted, controlled, reversed and saved too, against qiskit's `Statevector`. That found N44. A controlled evolution is the exact one, where qiskit's is a Trotter step.
A controlled gate that has been through QPY can differ, if QPY lost part of its base, as it does for an inverted `prepare_state`.
