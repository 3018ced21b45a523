# N1437. `harrow.jax` raised `Inexact` for the gradient of a local term

Found by an independent test of the Python client, in every random MPS of 30 sites.

## Cause

The slope of a normalised value by a distant tensor is a difference that nearly cancels. Each had to be right to the tolerance of itself.

## Fix

A slope also passes if its error, times its tensor's largest entry, is within the tolerance of the terms of the product of the result and its cotangent. `energy_and_gradient` judges alike. A gradient that cancels as a whole still raises.

## Test

`test_the_slope_of_a_local_term_may_fade_with_distance`.

## Cost

None.
