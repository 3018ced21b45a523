# N625. A checkpoint on its way can land on nodes that are safe to stop (open)

Found by a tester.

## How it showed

By reading, and then in a test. A small gang sends shards to idle nodes. Three of those are drained before the manifest is committed, are safe to stop at once, and are stopped. The checkpoint then takes the place of its predecessor, and cannot be read.

The job computes on. A failure or a pause before its next checkpoint costs the range's work, but no answer. A result, a sum or an input that is on its way keeps at least the copy on its writer, whose own drain waits for it, and is repaired from that.

## Cause

A drain knows only of the shards that a manifest names. A member chooses its holders when it begins to save.

## Why it is open

These cures were weighed, and none was built:

- The drained node could refuse further shards, and report those that no manifest names. But it cannot tell them from shards that a missed discard or a repair has left, so a drain could last as long as a gang.
- Each member could read its holders' marks again after sending. That leaves the time until the slowest member has finished.
- The drain could wait until every coordinator has heard of it, and drops such a checkpoint. That is always right, but needs the drained nodes in every loan, and an exception for a gang that has no other holders.

## Test

`CareOfCheckpoints.ADrainDoesNotYetWaitForACheckpointThatIsOnItsWay`, which is expected to fail.
