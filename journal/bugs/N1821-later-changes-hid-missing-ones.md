# N1821. Later changes hid what a recovery had missed

**Ended in format 9,** whose `recover` [no longer claims to have found everything](../decisions/salvage.md). The rest describes format 8.

Found by an independent test of backups. A recovery exited with 1, for want of three jobs. After three other jobs had been submitted, `harrow backup --close` exited with 0 and no warning.

**Cause.** The counts cover the jobs below an id. The rebuilt ledger raised its ids only above the jobs that were put back, so new ones could lie below that bound.

**Fix.** A restoration raises the ids above the bound of every count that it has heard, before it ends.

**Test.** `Archive.JobsAfterARecoveryDoNotCountForThoseThatItMissed`.

**Cost.** A read of the ledger for each distinct count, and seldom more than one write.

## What is left

Tokens, revocations, quotas, and the ends and deletions of old jobs are plain totals, so a later one still counts for a lost one. `Archive.ButALaterRevocationCountsForALostOne` expects that failure.

Two fixes were rejected on paper, and none was built: counting only what is put back, and counting only what is dated before the recovery. With either, a lost revocation that the operator repeats, or a job that ends again, would be missing for good, even after its holders return. Telling a repeated change from another takes the subjects' names, which the counts lack.
