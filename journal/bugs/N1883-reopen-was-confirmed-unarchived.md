# N1883. `harrow reopen` succeeded though the reopening was not archived

Found by an independent reading of the code. A recovery could then close the cluster again.

**Cause.** It shared the leniency of the last backup, which must not fail for the archive.

**Fix.** It answers 503 until the reopening is archived, and says that the cluster is open.

**Test.** `Backups.AReopeningIsConfirmedOnlyOnceItIsArchived`.

**Cost.** The command fails while the archive cannot be written, when no job would be accepted either.
