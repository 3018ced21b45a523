# N784. A job whose name looked like an id could not be found by it

Found by a tester.

## How it showed

A job named `j` and a time in microseconds was accepted, and `harrow result` then said that there is no such job.

## Cause

Both clients took `j` and 15 or more hexadecimal digits for an id.

## Fix

Only `j2` and 18 digits, the form that ids have, is taken for an id at once. Other such texts are looked up as names first. A name of just that form is refused:
to fall back on it would let a repeated `harrow delete ID` delete another job.

## Test

`test_a_name_that_looks_like_an_id_finds_its_job` in `tests/test_job_identity.py`.

## Cost

A job can no longer be named by another's bare id.
