# D11. A recovery forgot which calls were served, and a job could keep a second end

Found by an independent reading of [the archive's design](../decisions/archive.md), which left both open.

## Calls

The key that a `Harrow-Call` claims was in no snapshot. After a recovery or a restore, a late attempt could make a deleted job again, or undo a later change of a quota.

**Fix.** The transaction that claims a call also lists it under its job or quota, and that list is part of the snapshot. It holds the first call and the 15 latest, since a key may be repeated without end.
A subject of its own for each call would have cost every submission three more synced files. The list is written only once the cluster has format 8, since an older node would refuse it in a backup.

**Cost.** One more key of about 150 bytes for each job, for good.

## Second ends

If all voters are restored from old disks, a job that was cancelled may run to its end before a holder of the archive puts the cancellation back. Both ends had the same stage, so the second stayed, and the file with the first was deleted. A result could be lost to a later failure or cancellation in the same way.

**Fix.** `is_ahead` orders two ends: a failure gives way, and of a result and a cancellation the earlier stands. A node also reviews all its files when it sees the ledger's counts go back, which takes seconds and not two minutes.

**What cannot be mended.** While all five voters have old disks and all three holders are off, no running node knows of the first end, so a client can see the second. Since [N1283](N1283-what-only-the-voters-confirmed.md), as many other nodes that do not vote must be on for that as the pledge has copies. So with eight or nine nodes it takes a drain too. Of two results the ledger's stays, since the first may be unconfirmed and its files gone.

The proof compares two histories. In one, the voters' disks are copied, the job is cancelled through one of the three holders, the power fails at once, and the copies are put back. In the other, the power fails when they would have been copied. With those three off, all other disks are the same in both.
So a cluster that refuses the second end in the first history also finishes no job in the second: after a mere power loss, for as long as any three nodes stay off. Among 512 nodes three always are. Holders that intersect would cure it, but that is a majority of all nodes for each change, or a fixed few, which are a second set of voters that can be rolled back as well.

**Tests.** `Archive.NoSecondEndIsConfirmed…`, `Snapshots.ALateCallNeither…` and `Snapshots.AJobThatEndsAgain…`. `Archive.ButAJobEndsTwiceIfTheLedgerGoesBackWhileAllItsHoldersAreOff` expects the failure that is left.

## Since format 9

A node [notices that its folder is a copy](../decisions/copied-folders.md), so what is left above takes block snapshots, or a copy of the whole cluster.
