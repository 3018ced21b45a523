# N1627. With environments, an underflow can be reported as a cancellation

Open. Found by an independent test of the clients, on cold spin glasses of 4 × 12 sites at a complex temperature.
Of 240 such jobs, 29 raised `Inexact`, and 12 of those blamed a cancellation. The alarm is raised, but its cause and its advice are wrong.

## Cause

`Judge::blames_underflow` needs a distance far above the running estimate of the roundings. Widely scaled bonds make that estimate far too high ([N1202](N1202-false-alarm-for-environments-in-a-diagonal-gauge.md)).

## Attempts that failed

We disregarded an estimate that is far above both the result and the distances. With a ratio of 2^52, 4 of the 12 were left, and with 2^20, 3. The reported case was among them.
Neither was kept: a cancellation that is taken for an underflow would withhold a batch of forbidden amplitudes. A cure needs an estimate that knows the scale of each bond's values.

## Test

`test_an_underflow_is_named_as_the_cause_with_environments_too`, which is expected to fail.
