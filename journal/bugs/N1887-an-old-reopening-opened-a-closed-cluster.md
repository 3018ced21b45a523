# N1887. An old reopening opened a cluster after its last backup

Found by an independent test of backups. A recovery from an older log missed a closing and a reopening. `harrow backup --close` then exited with 0. When the nodes that had been off started, the cluster accepted a job.

**Cause.** The closure's stage counted on from the recovered ledger's, so the archived reopening looked newer. In the same way an old closing could undo a later `harrow reopen`.

**Fix.** Each era's stages lie above all earlier ones. The first command of an era is recorded even if it changes nothing.

**Test.** `Closure.NoChangeThatARecoveryHasMissedUndoesALaterOne`.

**Cost.** One more read for each closing or reopening.
