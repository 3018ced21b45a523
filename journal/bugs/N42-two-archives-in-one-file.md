# N42. Of two archives in one file, Harrow read the first and numpy the last

Found by a developer, while fixing or checking other bugs.

## How it showed

A network was saved twice to one open file, or appended to an older file. `np.load` showed the second, whose value was 2. Harrow gave 1, "bounded", in 8 of 10 combinations of sizes.

## Cause

numpy takes the last end record, and counts its offsets from wherever that archive begins. libzip tries every end record in the last 64 KiB, and counts offsets from the start of the file.
So it chose the earlier archive, or followed the later one's offsets into the earlier.

## Fix

`require_one_archive` refuses a file unless its last directory lies just where its end record says, and no other end record in the tail names a directory. Then both libraries have only one to read.

## Test

`test_of_two_archives_in_one_file_the_first_is_never_taken` in `tests/test_job_identity.py`. Its neighbour shows that zip64, comments and values that look like an end record are still read.

## Cost

The tail of the file is read once more.

Checked independently of the code: 19 archives were compared with numpy: joined, appended to, overwritten, nested, within a comment, and with names that are nearly `t0.npy`. Each gave numpy's number or was refused, but for two whose second name
was forged. Harrow follows zip's Unicode path field, which Python 3.11 ignores, and does not cut a name at a NUL byte, as Python does. numpy writes neither, and both are refused since [N362](N362-entry-with-two-names.md).
