# N521. A file with two gates on a qubit at one time was read as qsim's

Found by a tester.

## How it showed

`0 h 1` and then `0 rx 1 0` gave amplitudes 0.25 away from quimb's, with no alarm. qsim cannot read such a file.

## Cause

[N360](N360-whole-angles-in-quimbs-dialect.md) missed this sign of quimb's dialect, in which times are only tags.

## Fix

It counts as one, so the line with two meanings is refused, wherever in the file the sign is. With `1.0` the file is read.

## Test

Two more cases of `test_text_that_cannot_be_vouched_for_is_refused`.

## Cost

As for N360.
