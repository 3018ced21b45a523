# N1694. The second try of a restore took the first one's jobs for the cluster's own

Found by reading what follows when the node in charge of a restore is paused or killed, and then shown by the tests. An independent test met the first case with the nodes that do not vote switched off: the command retried by itself and exited with 0, and a recovery then forgot all ten jobs.

| what happened | fix | test |
|---|---|---|
| It waited for the archive only for what it had added itself. So it could exit with 0 while the first try's jobs were on the voters alone. | It waits for every subject of the backup, and for no other. | `Backups.ASecondRestoreArchivesWhatAnInterruptedOneHasAdded` |
| It gave the rest of the jobs another `origin` ([N1264](N1264-name-meant-an-older-job.md)). The two halves were then ordered by clocks, and a name could mean the older of two jobs. | The ledger notes which backup met it without jobs. | `Backups.TheJobsOfAnInterruptedRestoreKeepTheirOrder` |

**Cost.** One key, which older nodes ignore, and a checksum in memory for each subject.
