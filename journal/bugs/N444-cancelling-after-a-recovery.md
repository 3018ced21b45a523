# N444. A job that a recovery had made unfinished again lost its result when it was cancelled

Found by a tester.

## How it showed

`harrow recover` went on from a log in which a job was still running. It had ended since, and its network had been collected, so it could not go on. Cancelling it erased the three copies of its result.

## Cause

[N201](N201-recovery-erased-forgotten-results.md) keeps only the files of jobs that the ledger does not know at all.

## Fix

That of [N443](N443-restored-ledger-erases-results.md). The holders' logs name the file.

## Test

`AfterARecovery.AResultStaysThoughItsJobIsUnfinishedAgainAndIsThenCancelled`.

## Cost

As for N443.

The collector's guard and its tests have since been replaced: [a file goes only on a record](../decisions/collecting-on-records.md).
