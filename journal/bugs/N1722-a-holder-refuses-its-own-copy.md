# N1722. A node refused a file that it had, for want of room

Found by an independent test of full disks. A first try left a result on two nodes. After a third had got room, the job stayed paused, since one of the two had none for a second copy.

**Cause.** `BlobStore::put` uploads to every peer again, and the upload needs room before its digest is looked at.

**Fix.** A node that refuses a copy is at once asked to keep the one that it has (`keep-copy`). It reads that through from the disk, syncs it, and notes a result as an upload would. A node of format 7 does not know the call, and counts as failed, as before.

Rejected on paper: asking all nodes after the whole `put` has failed waits for silent ones a second time. `confirm-blob` would leave a holder without its note of a result.

**Test.** `Blobs.ANodeWithRoomForOneCopyCountsByTheOneThatItHasIfThatIsGood`.

**Cost.** One small call for each refusal.
