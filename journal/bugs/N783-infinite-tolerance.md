# N783. `harrow submit --tolerance inf` meant 1e-10

Found by a tester.

## How it showed

It exited with 4, where `harrow run` and a tolerance of 1e300 gave 0.

## Cause

JSON has no infinity. The library wrote `null`, which means the default. The other options that are numbers went the same way.

## Fix

`format_submission` sends 1e308 for an infinity, as Python does, and refuses NaN.

## Test

`test_an_infinite_tolerance_is_sent_and_no_number_is_refused` in `tests/test_command_line.py`.

## Cost

None.
