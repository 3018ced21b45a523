# W14. `harrow.jax` gave 0, infinity or NaN for values in range, and its gradient refused a given order

Found by the review of `6b9627d`, independently of the code.

## How it showed
An MPS's norm of 1 was NaN after `equalize_norms_`. With jax's default of 32 bits, norms beyond 1e38 or below 1e-38 became infinity or 0. With
open indices and `optimize=`, the gradient raised "the path leaves 2 tensors".

## Cause
quimb's exponent was applied after the value had been rounded to the arrays' type. Inputs and outputs were cast unchecked. The backward job has
one more tensor, but got the order unchanged.

## Fix
The exponent goes to the engine, as for `harrow.contract`, and can be differentiated. Arrays that are not jax's reach the engine unrounded. A
value or gradient that does not fit its type raises an error. The backward job's order gets a last step for the cotangent.

## Test
The last four tests of `tests/test_translation.py`, each with 32 and 64 bits.

## Cost
An error where there was a silent 0 or infinity. Arguments of `jax.grad` and `jax.jit` are still rounded by jax itself, before Harrow sees them.

Checked independently of the code: values, gradients, `jit` and `vmap` of seven equations against `jnp.einsum`, in 32 and 64 bits. All agreed. Where jax's own arithmetic flushes a cotangent, as that of `log` at 1e38 in 32 bits, the gradient is 0.

Checked independently of the code: 203 random networks had the value and the gradients of `jnp.einsum`, in 32 and 64 bits, under `jit` and `vmap`, with real and complex tensors,
repeated and open indices, given orders, and an exponent that was itself differentiated.
