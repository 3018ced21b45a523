# N40. A further open index of a circuit's initial state was summed without a word

Found by a developer, while fixing or checking other bugs.

## How it showed
Found by reading. With a `psi0` that has an ancilla's index beside its qubits', `amplitude` returned a number.

## Cause
Only the qubits' indices were named as open, and the engine sums all others.

## Fix
`circuit_quimb.py` refuses a state whose open indices are not one for each qubit, and names the odd one.

## Test
`test_a_further_open_index_of_the_initial_state_is_not_summed`, in `tests/test_circuit_objects.py`.

## Cost
None.
