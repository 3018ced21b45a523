# N1202. Unchecked environments raise a false alarm in a diagonal gauge

**Open.** Found while trying every shortcut in gauges that are not unitary. It is no fault of a shortcut: dense tensors and sectors do the same.

The network is a Z2 norm of 3 × 30 sites. Each bond's values are scaled by 1 to s at one end, and by the inverse at the other.

| s | the steps' estimate for the worst environment | sectors against dense tensors | runs of a checked job |
|---|---|---|---|
| 1 | 1e-14 | 2e-15 | 2 |
| 30 | 6e-8 | 2e-15 | 7 |
| 1,000 | 5e3 | 5e-15 | 7 |

A checked job overrules the estimate after further runs, and is right. With `verify=False` it raises `Inexact`. No wrong number is returned.

## Cause, inferred

The running estimate takes a tensor's error to be spread evenly over its entries. In this gauge the forward tensor is large where its adjoint is small, so their product looks like a cancellation.

## Attempts

None. An estimate that knows the scale of each bond's values would be a new model of the noise, and dropping the alarm would hide true cancellations.

## Test

`test_unchecked_environments_in_a_diagonal_gauge_raise_no_alarm`, which is expected to fail.
