# N45. A job's name could still control a terminal, through Python's progress bar

Found by a developer, while fixing or checking other bugs.

## How it showed

Found by reading, after C13a: an administrator who waits for another user's job is shown its name and its reason, escape sequences included.

## Cause

Only the command escaped them.

## Fix

The bar, `JobFailed` and the `TimeoutError` of a wait escape every character that is not printable.

## Test

`test_a_jobs_name_cannot_control_a_terminal_through_the_progress_bar` in `tests/test_commands_lose_nothing.py`.

## Cost

None.
