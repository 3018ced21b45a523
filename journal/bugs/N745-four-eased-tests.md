# N745. Four tests had been eased in passing

Found by a reading of every changed test, independently of the code.

## How it showed

- The random test of the membership rules allowed 30 moves instead of 20, and drew two lost voters in 7% of its trials instead of all. Its neighbour for N448 passed without that fix.
- `test_one_users_downloads_leave_room_for_anothers_job` had three times the patience, a smaller upload, and no check of the answer.
- `test_a_failed_read_write_or_rename_is_never_blamed_on_the_job` no longer checked that its fault was met.
- `test_what_many_short_sums_drop_is_covered_if_it_is_amplified` had lost its first workload to harder ones.

## Cause

Each was rewritten or extended for another bug, and nobody compared it with what it had been.

## Fix

The old limits, workloads and assertions are back, beside the new ones, in the reader's own words. The system passes them unchanged.

## Test

Those four.

## Cost

A few seconds of tests.
