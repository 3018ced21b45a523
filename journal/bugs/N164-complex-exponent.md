# N164. The imaginary part of a quimb network's exponent was dropped

Found by a developer, while fixing or checking other bugs.

## How it showed

With `exponent = np.complex128(1 + 0.3j)`, a norm of 1 gave 10, without its phase.

## Cause

`float` of one of numpy's complex numbers only warns.

## Fix

Such an exponent is refused, for networks, for circuits and in `harrow.jax`.

## Test

`test_the_phase_of_a_complex_exponent_is_not_dropped` in `tests/test_circuit_objects.py`.

## Cost

None.
