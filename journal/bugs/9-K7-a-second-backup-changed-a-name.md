# K7. After a second backup to one folder, a name meant the older job

Fixed. Found by an independent test of backups at `37f04efe`. A second such test found the case of a job that is planned during a restore.

## How it showed

Cluster A's "scan" is restored into cluster B, beside B's newer "scan". B is backed up to the same folder, and restored into C. There "scan" was A's job. A backup to a new folder was right.

In the second case B is empty, but is planning the newer "scan" while the restore runs. The name then meant the older job in B itself.

## Cause

Ids give the order only of jobs with one `origin`, and a restore into a cluster that has jobs gives the restored ones an origin of their own.

1. A repeated backup rereads an ended job only if its end, its key or its calls differ. The record was not compared, so the folder kept A's, without the origin.
2. If the folder has more of a job than the cluster, it keeps its whole item, and so A's record again. This was found by reading, and the test shows it.
3. A job takes its id before it is planned, and has no record until it is accepted. So the restore took B for empty, and gave no origin.

## Fix

1. The record is compared too.
2. An item that is kept takes the origin that the job has in the cluster.
3. A job is created only if the ids have not leapt since it took its own. Otherwise its submission gets 503, and the client sends it again. A restore into an empty cluster withdraws the ids that have been taken, and then looks again whether it is empty. So each job is either seen by the restore, or has a later id than all restored ones.

At first the restore relied on its leap over the backup's ids. An independent test of the fix showed that there is none if the ids have passed the backup's while the job was planned.

For the third, counting the submissions that are being planned was rejected: the ledger has no mark for those, nor for instant jobs. Always giving an origin would let clocks decide the order after every Slurm requeue.

## Tests

`Backups.ARepeatedOneHasTheOriginsOfItsOwnCluster`, `Backups.AJobThatWasPlannedDuringARestoreIsNotListedBeforeTheRestoredOnes` and the test after it, and on real clusters `test_and_also_after_a_second_backup_to_the_same_folder`.

## Cost

A repeated backup reads four keys of an ended job where it read three. A planned job's creation reads one more key. A submission that a restore overtakes is planned twice.
