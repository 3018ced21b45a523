# N1696. A last backup exited with 0, without jobs that a recovery had missed

Found by an independent test of backups. The voters were destroyed while a job's three holders were off, and `harrow recover` said that it was missing. `harrow backup --close` then exited with 0 and no warning, which allows deleting those holders' disks.

**Cause.** A backup took the ledger for all that was ever confirmed. The recovery left only a text, which nodes that start later may outdate.

**Fix.** A recovery keeps the counts by which it judged. Each backup compares the ledger with them, and warns of what is still missing. With `--close` it exits with 1.

**Test.** `Backups.TheLastIsNotWholeUntilWhatARecoveryMissedIsBack`.

**Cost.** A cluster that has lost jobs for good warns at every backup, which is written all the same.

**Limit.** A doubt that the counts cannot show, as about the last seconds' changes, is told only by `recover`. A second recovery replaces the counts.
