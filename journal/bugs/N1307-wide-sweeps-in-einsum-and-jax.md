# N1307. `einsum` and `harrow.jax` raised `Inexact` for a wide sweep

Found by an independent test of sweeps, with values from 1e-130 to 3e217.

## Cause

`einsum` took problems that only miss the shared exponent for inexact. `harrow.jax` never gave them exponents of their own.

## Fix

Both now take the way of `contract`, and read each entry with its own exponent.

The gradient of such a sweep is [N1431](N1431-gradient-of-a-sweep.md).

## Test

`test_every_call_gives_problems_that_doubles_hold_but_one_exponent_does_not`, which fails with the fix undone.

## Cost

None.
