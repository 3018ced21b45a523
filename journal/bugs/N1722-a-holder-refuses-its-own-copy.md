# N1722. A node refuses a file that it has, for want of room (open)

Found by an independent test of full disks. A first try left a result on two nodes. After a third had got room, the job stayed paused, since one of the two had none for a second copy.

**Cause.** `BlobStore::put` uploads to every peer again, and the upload needs room before its digest is looked at.

**Attempts.** None yet. `BlobStore::repair` first asks who has a copy, and `put` could do so after a failure.

**Test.** `Blobs.ButANodeWithRoomForOneCopyRefusesTheOneThatItHas` expects the failure.
