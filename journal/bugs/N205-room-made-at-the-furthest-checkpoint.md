# N205. On tight disks a job gave up its furthest checkpoint before it had saved a later one

Found by a developer, while fixing or checking other bugs.

## How it showed
By checking the fix of [N34](N34-no-room-to-supersede.md), and then in the simulator: for a while the ledger held only a checkpoint thousands of steps behind the one that had been dropped.

## Cause
The checkpoint of absent holders was dropped for its room once the job had *computed* past it. A failure before the next save lost that work, even if the holders came back.

## Fix
The checkpoints behind it make the room instead. The furthest goes only when a later one is saved, with no exception.

## Test
`HoldersAway.OnTightDisksTooTheirCheckpointStaysUntilALaterOneIsSaved`, which failed without the fix. On eight real nodes with tight disks, three of them killed,
the job gave up its checkpoint at step 5,953, kept that at 17,564, and then saved at 22,770.

## Cost
If the gang breaks before that save and the holders stay away, the range starts again. Disks that hold only one checkpoint take no other while that one is set aside.
