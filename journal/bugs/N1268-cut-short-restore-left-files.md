# N1268. A restore that was cut short left an absent job's files on the disks

Found by an independent test of backups. They were still there after 140 s.

**Cause.** The records of its sums stayed until the next restore, and the repairer kept their files.

**Fix.** The node of the ledger's leader removes staged work while nobody has the turn.

**Test.** `StagedWork.GoesOnceItsRestoreHasEndedWithoutAddingTheJob`.

**Cost.** One read in each round of one node.
