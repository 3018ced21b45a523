# N704. A repair could hand a result to nodes that had been drained meanwhile

Found while fixing N625.

## How it showed

By reading, and then in tests. The holders of a result are drained, and the repairer copies it to three others. Those are drained before it has recorded that, and are safe to stop at once. The first ones are as soon as it has. Stopping them all loses the result. The same held for shards.

## Cause

As in [N625](N625-checkpoint-on-its-way.md): a drain knows only of recorded holders, and the repairer chose them long before it recorded them.

## Fix

It reads their marks after copying, and records them only if no drain has begun since (`no_drain_begins`). Otherwise it repairs anew. A drained node is still a last resort for a repair.

## Test

`Care.ARepairDoesNotHandAResultToNodesThatWereDrainedMeanwhile` and `CareOfCheckpoints.ShardsAreNotHandedToNodesThatWereDrainedMeanwhile`.

## Cost

Two more reads of the ledger for each repair that changes holders.
