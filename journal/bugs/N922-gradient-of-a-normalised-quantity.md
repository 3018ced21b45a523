# N922. jax could not differentiate a normalised quantity

Found by a tester.

## How it showed

`jax.grad` of tr(ρH)/tr(ρ), with ρ from `harrow.jax.contract`, raised `Inexact` every time.

## Cause

The backward job closes the network with the cotangent. Its value is not used, and for such a loss it is exactly 0, which raised the alarm.

## Fix

That job is judged by the gradients that are used.

## Test

`test_a_loss_may_be_blind_to_the_results_scale`; and `test_but_a_gradient_that_cancels_still_raises_the_alarm`, which guards the fix.

## Cost

None. Such a job still makes the further runs that its value's doubt calls for.
