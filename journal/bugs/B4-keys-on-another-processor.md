# B4. A repeated key was refused on another processor

Found by an independent test of keys, with another kernel of OpenBLAS.

## Cause

An operator's norm from LAPACK entered a job's `atol`, and the shift of `correlations` its tensors.

## Fix

Such sizes are rounded to 24 bits. Two processors can still fall on either side of a boundary, about once in 10^8 operators.

## Test

`test_a_key_finds_its_jobs_from_a_processor_that_rounds_otherwise`.

## Cost

A key of such a call that the previous client made may be refused by this one.
