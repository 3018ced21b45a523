# N832. A drain moved copies onto nodes that had been called safe to stop

Found by a tester.

## How it showed

A result fitted only five large disks. Two of them were drained, and called safe to stop. When two of the result's holders were drained too, their copies moved to the first two. All four were stopped, and one failure then lost the result.

## Cause

A repair took any drained node as a last resort, and preferred one on a less crowded host to one that had the copy already.

## Fix

A drained node may keep a copy or a shard that it confirms, but a repair gives it none. So a node that is safe to stop stays so.

## Test

`Blobs.RepairGivesNoCopyToADrainedNode` and `Captures.MendingGivesNoShardToADrainedNodeThatHasNone`.
`Care.ARepairDoesNotHandAResultToNodesThatWereDrainedMeanwhile` drained every node, which no operator can, and then waited for a repair onto one of them. It now leaves one in service, and names all three holders.

## Cost

If only drained nodes have room, a file that has lost a copy is not repaired until the drain is undone.
