# N1882. A second restore said nothing of a result that the backup lacks

Found by an independent test of backups. The command retries by itself, so even its first run could be silent.

**Cause.** The warning was given only for jobs that this try had added.

**Fix.** A job that the cluster has is named too, if neither a live node nor the backup has its file.

**Test.** `Backups.EveryRestoreNamesAJobWhoseResultIsNeitherHereNorInTheBackup`.

**Cost.** None.

**Not changed:** the exit code is 0. The backup has already exited with 1 for that file, and the restore has added all that there is. With 1, the Slurm script could never again start from such a backup.
