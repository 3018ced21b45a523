# C13a. A job's name could control the administrator's terminal

Found by the review of `6b9627d`, independently of the code.

## How it showed

A name with escape sequences set the clipboard of whoever ran `harrow jobs`, erased its own row, and forged another.

## Cause

The command printed names, notes and reasons as they were.

## Fix

Tables, statuses and complaints go through `printable`, which writes control characters, and those that reorder a line, as `\uXXXX`. So does a job's JSON, whose meaning that keeps.

## Test

`test_a_jobs_name_cannot_control_a_terminal` in `tests/test_commands_lose_nothing.py`.

## Cost

None.

Checked independently of the code: Python's progress bar still showed names as they were, which is N45.
