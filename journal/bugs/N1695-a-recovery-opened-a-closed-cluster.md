# N1695. A recovery opened a cluster that its last backup had closed

Found by an independent test of backups. After `harrow backup --close`, the five voters were destroyed. `harrow recover` exited with 0, and the cluster accepted a job that the backup lacked.

**Cause.** Only the ledger knew of the closure.

**Fix.** It is a subject of the archive, whose stage counts closings and reopenings.

The backup does not fail if the archive cannot be written at that moment, though [`reopen` does](N1883-reopen-was-confirmed-unarchived.md); the archivist then does it when it can. Otherwise a cluster that is losing its nodes could get no last backup.

**Tests.** `Closure.ItsLatestChangeComesBackFromTheArchive` and `test_a_closed_cluster_stays_so_through_a_recovery`.

**Cost.** One small archive file for each closing or reopening, in format 8 only.

**Limit.** The first opening of a cluster that was started with `--closed` is not archived. A node that starts so after a recovery without logs answers 503, and asks for `harrow reopen`.
