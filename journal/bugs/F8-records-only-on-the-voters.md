# F8. Every job's record, and every scalar result, was lost with the five voters

## How it showed

Of 20 hosts, the five voters were destroyed. None of 20 results was served, and `harrow recover` refused, since no log was left.

## Fix

[The archive](../decisions/archive.md).

## Test

`tests/test_archive.py` destroys the voters right after the last confirmation; at e27441a8 `recover` refuses. `Snapshots` puts random histories back in random orders, into empty and old ledgers, and asks for the same keys.
`Archive` has packing, collection, lost volumes, and jobs from before the archive.

`test_the_results_of_jobs_that_a_recovery_forgets_stay_on_their_disks` now removes the archive too, since the job would otherwise come back.
