# N790. A piped network was refused with a false reason

Found by a tester.

## How it showed

`harrow submit /dev/stdin` blamed the network, and `run` and `plan` said that there is no such file.

## Cause

A pipe has a size of 0, so `submit` sent nothing of it.

## Fix

All three say that it is a pipe, and must be saved in a file. A network is read more than once: for its digest, and for each attempt.

## Test

`test_a_pipe_is_refused_as_such` in `tests/test_command_line.py`.

## Cost

None.
