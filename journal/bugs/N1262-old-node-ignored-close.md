# N1262. A node of format 7 ignored `--close`

Found by an independent test of backups. The command exited with 0, and nothing was closed.

**Cause.** Only new nodes knew to refuse it during an upgrade.

**Fix.** The reply says `closed`, and the command requires that.

**Test.** `ALastBackup.FailsIfItsNodeIsTooOldToCloseTheCluster`, against a server that replies as format 7 does.

**Cost.** None.

The check and its test ended with format 9, which runs beside no node that ignores `close`.
