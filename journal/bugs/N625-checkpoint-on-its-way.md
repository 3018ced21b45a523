# N625. A checkpoint on its way could land on nodes that were safe to stop

Found by a tester.

## How it showed

By reading, and then in a test. A small gang sends shards to idle nodes. Three of those are drained before the manifest is committed, are safe to stop at once, and are stopped. The checkpoint then takes the place of its predecessor, and cannot be read.

The job computes on. A failure or a pause before its next checkpoint costs the range's work, but no answer. A result, a sum or an input that is on its way keeps at least the copy on its writer, whose own drain waits for it, and is repaired from that.

## Cause

A drain knows only of the shards that a manifest names. A member chooses its holders when it begins to save.

## Fix

Each side acts first and looks afterwards, so one of them always sees the other.

- A member reads the marks of its holders outside the gang *after* they have their shards. If one is being drained, it sends that section again without it (`JobFiles::protect`).
- A drain, *after* its mark, asks the node of which checkpoints it has shards. It waits for those that may yet be committed, and only then reads the manifests. The ledger now shows exactly which those are (`checkpoint_is_on_its_way`), so shards that a missed discard has left hold up nothing.

A drained node outside the gang is no longer a last resort for a new checkpoint, since it may have been called safe already.

Either half had been weighed alone. The first leaves the time until the slowest member has finished, and the second the shards that have yet to arrive.

## Test

`CareOfARunningJob.ADrainWaitsForACheckpointThatIsOnItsWay`, `Restoring.ASectionIsNotLeftOnNodesThatWereDrainedWhileItWasSent`, and `CoordinatorInALedger.ACheckpointIsOnItsWayUntilItIsCommittedOrGivenUpOrItsGangHasEnded`.

## Cost

One read of the ledger for each section that has holders outside its gang. Shards that were replaced may stay until their gang ends. A drain may wait for one more checkpoint to be saved, and a silent node is not safe to stop until its lease has ended. A job saves no checkpoint while fewer than three nodes, of its gang or not drained, can take shards.

Format 6 has a new call, `list-checkpoints`, and the fields `GangStatus::checkpoints` and `Progress::newest_gang`.
