# D1. The Slurm script forgot what was confirmed during its last backup

Found by an independent test of the Slurm script. With no fault, 5 to 7 of about 40 accepted jobs were unknown after the requeue, and a revoked token worked again.

**Cause.** A backup holds what was confirmed before it began. The cluster went on confirming changes while it was copied, and its data was then deleted.

**Fix.** `harrow backup --close`. Every transaction that changes a job, a token or a quota already writes a mark for the archive. `DurableLedger` knows them by that mark,
and makes them conditional on the absence of `backup/closed`. So no node's belief matters, and a new kind of change is fenced without anybody thinking of it. Clients get 503.

- The key is put after the gangs have saved, and before the first record is read. A job that would end meanwhile keeps that checkpoint, and ends in the next cluster.
- It has the lease of the backup's turn, so a failure or the maker's death opens the cluster. A turn now also lapses when its client has gone, though its thread hangs.
- After the head is written, the key is put again without a lease, on the condition that the turn still stands. Only then is the client answered.
- A later backup never gives the key a lease again. Otherwise a late copy of the request could fail, and open the cluster while its data is being deleted.

The first version left three holes: [N1260](N1260-requeued-cluster-served-before-its-restore.md), [N1261](N1261-closed-cluster-showed-progress.md) and [N1262](N1262-old-node-ignored-close.md).

**Not chosen.** Letting `restore` open a closed cluster would have saved the command `reopen`. But a restore that was waiting for the turn would then undo the closure at once.

**Tests.** `tests/test_last_backup.py`, `DurableLedger.AClosedClusterKeepsItsBooksButChangesNoJob`, and the first test of `tests/slurm/test_script.py`.

**Cost.** One more condition and read in each such transaction. No change is taken while the last backup is copied.
