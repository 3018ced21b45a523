# Z2. The collector removed the result of a job that looked abandoned

Found by comparing the collector's tests with those that they replaced, checked independently of the code. It was never released.

## Cause

A job is abandoned if `jobs/unaccepted/JOB` stands without its mark. A finished job can come to look so in two ways:

- The voters are rolled back to a moment when it was being accepted. On a busy cluster nearly every moment has such a job.
- A recovery has lost it, and the restore of an older backup is cut short while it adds that job.

Its result then went within seconds, though the archive would name it again once one of its holders was on. Format 8 kept such a result by a note.

## Fix

A result's holders still note that it is one. Only an accepted job has a result, so that note outweighs the record, and the job's files stay until it is deleted.
The inputs of an unfinished job have no such note, and [can still go](../decisions/collecting-on-records.md#what-it-costs).

## Test

`Collecting.NorIfItsResultShowsThatItWasAccepted`.

The loss of inputs is open, and `Collecting.NorShouldTheInputsOfAJobThatWasSeenToBeAccepted` shows it as an expected failure.
Two cures were considered, and neither was tried. The collector remembers which jobs it has seen unfinished, but only until its node restarts. A note on disk, as in format 8, would last, but misses a job that was accepted since the last round.
