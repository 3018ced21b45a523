# N1888. After a recovery with no log, a second one can exit with 0 without confirmed jobs

**Ended in format 9,** whose `recover` [no longer claims to have found everything](../decisions/salvage.md). The rest describes format 8.

Found by an independent test of recoveries. Nine nodes had pledged two copies on four trustees. Three of those were off when the voters were destroyed, and `harrow recover` exited with 1. Two jobs were then confirmed.
The voters were destroyed again, the sixth node was off, and the three returned. That recovery exited with 0, and the two jobs got 404. With the sixth node on, it finds them.

**Cause.** A ledger that is rebuilt with no log has no pledge, so it goes on without the trustees' consent. Their notes then look like the last.

**Tried:** giving the rebuilt ledger the old pledge, in the archive's test cluster. That changes nothing. The ledger does not know the absent trustees, so they count as gone for good, and the pledge is eased at once.

Counting them as unaware would refuse every change for ever if they are truly gone, since an unknown node cannot be drained. And the second recovery cannot tell by itself: five empty disks and three old notes are just what a first loss leaves.
A cure needs a way for the operator to give up nodes that the ledger does not know.

**Test.** `Archive.ButALedgerThatWasRebuiltWithNoLogGoesOnWithoutItsTrustees`.
