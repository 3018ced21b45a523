# A5. A term that was an operator of qiskit's had its qubits reversed

Found by an independent test of observables: `{(0, 1): SparsePauliOp("XZ")}` gave 0.134 for 0.851.

## Cause

qiskit's qubit 0 is the last factor of its matrix.

## Fix

It is [N1071](N1071-order-of-a-terms-sites.md), whose fix also gives this case its right value.

## Test

That of N1071.

## Cost

None.
