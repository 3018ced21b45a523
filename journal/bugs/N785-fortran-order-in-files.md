# N785. A file with the same values in Fortran order was refused under its key

Found by a tester.

## How it showed

`harrow submit --key` called it "another network".

## Cause

The fingerprint took the entries in the order of the file. N162 had mended that only in the Python client, by a copy.

## Fix

A tensor's fingerprint is a sum over its entries, each hashed with its place in C order. The file is still read once, from start to end. The client's copy is gone.

## Test

`test_a_key_finds_its_job_though_the_files_have_other_orders` in `tests/test_job_identity.py`.

## Cost

One short hash for each entry, in place of one long one. Stored fingerprints have another meaning, within format 6.
