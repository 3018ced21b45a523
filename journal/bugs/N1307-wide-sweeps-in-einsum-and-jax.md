# N1307. `einsum` and `harrow.jax` raised `Inexact` for a wide sweep

Found by an independent test of sweeps, with values from 1e-130 to 3e217.

## Cause

`einsum` took problems that only miss the shared exponent for inexact. `harrow.jax` never gave them exponents of their own.

## Fix

Both now take the way of `contract`, and read each entry with its own exponent. A narrow `dtype` that the user gives to `einsum` is still judged by the largest entry, since numpy flushes small ones too.

**The gradient of such a sweep is still refused.** Its job closes the sweep's index, so all problems share one exponent. An independent test showed that our fix had turned that refusal into a silent 0, and we put it back. `test_and_jax_gives_their_gradient` is expected to fail.

## Test

`test_every_call_gives_problems_that_doubles_hold_but_one_exponent_does_not`.

## Cost

None.
