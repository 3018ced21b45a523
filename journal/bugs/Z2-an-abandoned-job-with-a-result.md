# Z2. The collector removed the result of a job that looked abandoned

Found by comparing the collector's tests with those that they replaced, checked independently of the code. It was never released.

## Cause

A job is abandoned if `jobs/unaccepted/JOB` stands without its mark. A finished job can come to look so in two ways:

- The voters are rolled back to a moment when it was being accepted. On a busy cluster nearly every moment has such a job.
- A recovery has lost it, and the restore of an older backup is cut short while it adds that job.

Its result then went within seconds, though the archive would name it again once one of its holders was on. Format 8 kept such a result by a note.

## Fix

A result's holders still note that it is one. Only an accepted job has a result, so that note outweighs the record, and the job's files stay until it is deleted.

The inputs of an unfinished job had no such note at first, and could go. Now their holders are told of the acceptance before the client is, as in format 8, and sync a note of it.

| option | why not |
|---|---|
| The collector remembers the jobs that it has seen unfinished | That ends with its node's restart, and a rollback comes with one. |
| The collector writes the note | It misses a job that was accepted since its last round. |
| Delete only if the accepting node recorded its failure | A killed node records nothing, and its upload would stay for good. |

The price is the call and the sync on each holder that the new collector had saved. They run side by side.

## Tests

`Collecting.NorIfItsResultShowsThatItWasAccepted` and the test after it, and `Archive.TheHoldersOfAJobsInputsLearnOfItsAcceptanceBeforeItsOwnerDoes`.
