# N1202. Unchecked environments raised a false alarm in a diagonal gauge

Found while trying every shortcut in gauges that are not unitary. It is no fault of a shortcut: dense tensors and sectors do the same.

The network is a Z2 norm of 3 × 30 sites. Each bond's values are scaled by 1 to s at one end, and by the inverse at the other.

| s | the steps' estimate for the worst environment | sectors against dense tensors | runs of a checked job |
|---|---|---|---|
| 1 | 1e-14 | 2e-15 | 2 |
| 30 | 6e-8 | 2e-15 | 7 |
| 1,000 | 5e3 | 5e-15 | 7 |

A checked job overrules the estimate after further runs, and is right. With `verify=False` it raised `Inexact`. An independent test found the same for a plain value in a gang, from s = 3 on.

## Cause, inferred

The running estimate takes a tensor's error to be spread evenly over its entries. In this gauge the forward tensor is large where its adjoint is small, so their product looks like a cancellation.

## Fix

An unchecked job whose estimate blames a cancellation is measured before it raises. Its result still says `unchecked`, since those runs do not cover a rounded split. Jobs of samples are as they were.

An estimate that knows the scale of each bond's values would be a new model of the noise, and dropping the alarm would hide true cancellations.

`energy_and_gradient` was suspected of the same in a gauge of 1e8. It raised for 5 of 600 such chains, all near an eigenstate and with scales from 1e-8 to 1e8.
Those alarms are true: the gauge enlarges an entry that cancels, and numpy's doubles were off by 3e-13 to 4e-9 there.

## Test

`test_unchecked_environments_in_a_diagonal_gauge_raise_no_alarm` and `test_nor_does_an_unchecked_value_in_a_gang`.

## Cost

Such a job takes seven runs, as a checked one does. A true alarm comes after two or more, and not after one. The disks need no more room than before: without it, the alarm stays.
