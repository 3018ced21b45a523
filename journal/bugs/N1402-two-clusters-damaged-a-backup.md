# N1402. Two clusters that backed up to one folder could damage the backup that succeeded

Found by reading what [N1269](N1269-leads-on-backups.md) left open, and shown by a test that runs one backup within the other. The second reported success, and its restore then found a file missing.

**Cause.** A backup listed the files to delete, saw that the head was unchanged, and deleted them later. The other could commit in between. Both could also replace the head.

**Fix.** Deleting and committing are renames through a folder that each backup makes, and that the next removes (`node/backup/claim.h`). A lock would stay with a node that hangs, and not every shared file system has locks.

**Tests.** `Backups.OneThatAnotherClustersHasOvertakenDeletesNoneOfItsFiles` and `Backups.OnlyTheLatestClaimReplacesTheHead`. It was not tried on NFS.

**Cost.** One rename for each file that is deleted.
