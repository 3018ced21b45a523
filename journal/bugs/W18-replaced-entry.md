# W18. With a name twice in an .npz file, Harrow read the first entry and numpy the last

Found by the review of `6b9627d`, independently of the code.

## How it showed

A tensor was replaced by appending to the archive, as is usual for a large one. `np.load` showed the new values, and Harrow contracted the old.

## Cause

libzip finds the first entry of a name, and Python's zipfile the last.

## Fix

The reader takes the last. An archive that holds both `t0` and `t0.npy`, of which numpy would read the one that Harrow ignores, is refused.

## Test

`test_of_two_entries_with_one_name_the_last_counts_as_in_numpy` in `tests/test_job_identity.py`.

## Cost

One look-up for each entry of the archive.

Checked independently of the code: files that hold two archives were still misread, which is N42.
