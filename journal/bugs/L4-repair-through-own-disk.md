# L4. A result too large for the voters' disks was never repaired

Found by the review of `6b9627d`, independently of the code.

## How it showed
Its copies went 3, 2, 1, 0 as disks were replaced 40 s apart, though six nodes had ample room.

## Cause
The repairer fetched each blob to its own disk and sent it on from there, and only a voter can be the repairer. Checkpoints were rebuilt in the same way.

## Fix
The repairer tells the new holder to fetch the blob from the holders that are left (`TakeCopy`). That node checks and syncs it before it answers.
A checkpoint for which the repairer has no room is sent on as it is rebuilt, with no file.

## Test
`Blobs.RepairNeedsNoRoomOnTheRepairersDisk`, `Blobs.RepairFindsACopyThatWasOnlyFetched`, `Captures.ANodeWithNoRoomCanProtectOneAgain`.

## Cost
One more call between nodes, and a thread on the new holder while it copies. A node takes one copy at a time. The repairer cannot see the bytes move, so
it takes about twice as long to pass over a node that is paused. Without room, a checkpoint's repair fetches each stripe once for each shard.

Checked independently of the code: the case that showed it passes. Downloads still go through a node's disk ([N36](N36-result-through-a-small-disk.md)).
