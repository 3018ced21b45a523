# N1243. A job's owner reached the log with its control characters

Found by an independent reading of the code.

## How it showed
An administrator, or a portal with that token, may name any owner. One with a line break forged a line in a node's log, and one with an escape sequence controlled the terminal of its reader.

## Cause
The text log wrote messages as they were. Only the JSON log escaped them.

## Fix
The log's formatter writes each control character of any message as `\xNN`, so no caller has to remember it.

## Test
`test_what_a_client_says_neither_forges_a_line_of_the_log_nor_controls_a_terminal` in `tests/test_guards.py`.

## Cost
A message of several lines becomes one.
