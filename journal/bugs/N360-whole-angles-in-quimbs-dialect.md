# N360. In quimb's dialect of qsim, a whole angle was taken for the qubit

Found by a reviewer of earlier fixes, who had not written them.

## How it showed

Random files for quimb's reader were compared with quimb. Those with a line such as `rx 1 0` beside a gate that only quimb has, such as `sdg` or `rzz`, had wrong amplitudes, one by 0.6, with no alarm.

## Cause

To qsim, `rx 1 0` turns qubit 1 by 0, and to quimb it turns qubit 0 by 1. [N161](N161-valid-text-refused.md) took qsim's meaning unless another line had its angles first, also in files that qsim cannot read.

## Fix

Such a line is refused if anything shows that the file is not qsim's: angles first, a gate or a spelling that qsim lacks, or a line with no time. The message says to write angles with a decimal point.
A file that qsim can read has qsim's meaning, as before.

## Test

Five more cases of `test_text_that_cannot_be_vouched_for_is_refused` in `tests/test_circuit_texts.py`.

## Cost

In such files an angle of `1` must be written `1.0`.
