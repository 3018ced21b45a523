# N41. Changing the arrays of an `amplitude_network` changed the circuit's later amplitudes

Found by a developer, while fixing or checking other bugs.

## How it showed
Found by reading. After `array *= 2` on a network's arrays, as for a finite difference, `amplitude` of the same circuit was wrong.

## Cause
The arrays were views of the simplified state, which is kept for the next call.

## Fix
Each network gets copies.

## Test
`test_changing_a_networks_arrays_changes_no_later_amplitude`, in `tests/test_circuit_objects.py`.

## Cost
One copy of the tensors for each call.
