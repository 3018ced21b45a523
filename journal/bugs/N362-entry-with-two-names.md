# N362. An entry of an .npz file with two names was another tensor to Harrow than to numpy

Found by a reviewer of earlier fixes, who had not written them.

## How it showed

In archives forged for [N42](../README.md#bugs)'s check, Harrow and numpy took different entries for `t0`. numpy writes no such file.

## Cause

Python cuts a name at a NUL byte, and libzip does not. libzip heeds zip's Unicode path field, and Python 3.11 does not.

## Fix

`require_plain_names` refuses a file unless libzip's name for each entry is the one in the directory, byte for byte. Versions of Python differ on the field, so no one reading would be right.

## Test

`test_an_entry_with_two_names_is_refused` in `tests/test_job_identity.py`. Its neighbour shows that names beyond ASCII are still read.

## Cost

The directory is read once more.
