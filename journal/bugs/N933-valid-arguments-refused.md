# N933. Valid arguments of `expectations`, and signed Paulis, raised errors

Found by a tester.

## How it showed

`expectations` refused a key of 199 characters, and raised TypeError for `tolerance=None`. A `PauliEvolutionGate` whose operator was made with `ignore_pauli_phase=True` raised IndexError or KeyError.

## Cause

Each job's key is the user's with a number added, which passed the limit of 200. The tolerance was divided as it came. qiskit's list of such an operator's terms has the sign as one more letter.

## Fix

A key that would be too long is hashed, and None means the default. The signs are moved into the coefficients; a factor of i is refused, as not Hermitian.

Two things that were seen with these lie outside Harrow. qiskit's own `control()` drops those signs from the gate that it returns. And under `with jax.enable_x64():` any callback of doubles
raises an error if jax runs it on another thread, with or without Harrow; the user guide says to set it for the whole process.

## Test

`test_the_longest_keys_no_tolerance_and_a_name_from_a_file_are_taken` and `test_an_evolution_keeps_the_signs_that_are_left_in_its_paulis`

## Cost

None.
