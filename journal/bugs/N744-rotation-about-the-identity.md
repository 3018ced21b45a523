# N744. qiskit's rotation about the identity lost its phase

Found by a tester.

## How it showed

A Trotter step with one `PauliProductRotationGate` for each term, one of them constant, gave the amplitude 0.921-0.388j for 0.944+0.330j, with an estimate of 4e-13. That took four qubits or more. Under a control the probabilities were wrong too.

## Cause

Beyond three qubits the reader trusted that gate's definition. qiskit's is an empty circuit for the identity, with no global phase.

## Fix

The gate is read from its own Pauli and angle, like a term of a `PauliEvolutionGate`.

## Test

`test_a_rotation_about_any_pauli_keeps_its_phase`.

## Cost

None.
