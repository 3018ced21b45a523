# N1431. `harrow.jax` gave a wrong gradient for a sweep

Found by an independent test of the Python client. An Ising ring at three temperatures had the slope 6.1e54 for -1.1e55, with no alarm.

## Cause

The gradient's job closes the sweep's index, so its problems share each exponent, and its environments are judged by their largest entries. The faint problems underflowed on the way.
The guard of [N1307](N1307-wide-sweeps-in-einsum-and-jax.md) looked only at the final values, and refused those that were far apart.

## Fix

A network is linear in each tensor, so an environment times its tensor must give each problem's value again. If it does not, or the job is inexact, the sweep is halved, and each half gets a job (`closed_sweeps.py`).
A job for every problem would need no such test, but an ordinary batch has thousands.

An independent test broke the first fix twice. A problem whose value is zero passed as 0 = 0, so such a sweep is now halved, unless its entries span too little to underflow.
And a batch under a saturated loss raised, since some rows were below the range of float32. A row may now become 0 if only its cotangent makes it so small.

## Test

`test_no_problem_of_a_sweep_loses_its_gradient_on_the_way` and `test_and_jax_gives_their_gradient`; then `test_a_problem_whose_value_is_zero_keeps_its_gradient` and `test_a_slope_may_underflow_through_its_cotangent_but_not_through_the_network`.

## Cost

A pass over each environment, and for such sweeps up to two jobs a problem. A problem whose gradient is below the range of its type now raises, as it does alone.
