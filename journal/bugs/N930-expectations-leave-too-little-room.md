# N930. `expectations` raised Inexact for values that a tighter tolerance let pass

Found by a tester.

## How it showed

For distant ZZ in ordered chains of 400 and 800 sites, 10 of 16 calls raised `Inexact`, with estimates just over 1e-10 and true errors below 3e-16. With `tolerance=1e-11` all passed.

## Cause

A job stops checking once it meets its tolerance, which was the user's over twice the largest operator's dimension: 8 here. The client then enlarged the job's error by up to 16.
Dense operators, and one-site terms that are read from a pair's matrix, had such a gap too.

## Fix

The jobs' tolerance comes from the formula that judges the terms, at the largest value that each can have. It is never looser than before. All 16 calls now pass.

That brought new false alarms for badly conditioned states, as a second tester found: a job whose tolerance is out of reach stops checking, and gives a far higher estimate. If a doubt is left, the call is now tried once more with the old tolerance.

## Test

`test_jobs_that_barely_meet_their_tolerance_raise_no_alarm`, `test_nor_do_jobs_that_give_up_on_the_tolerance_of_the_worst_case`

## Cost

Such a call may take more runs (7 for 3 has been seen), and one that is in doubt is computed twice. Its jobs' accuracy has changed, so a key that an earlier release used for it is refused, and so may be a key that is used again with other operators.
Heisenberg terms, and products of Paulis on neighbours, ask for what they did before.
