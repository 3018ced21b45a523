# N34. On tight disks, a checkpoint that was set aside kept its job from ever saving again

Found by a developer, while fixing or checking other bugs.

## How it showed
In the simulator, with room for two checkpoints and holders that never returned: the job had long passed step 11,940, and its last usable checkpoint was at step 90.

## Cause
The fix of [L3](L3-checkpoint-of-absent-holders.md) keeps such a checkpoint until a later one supersedes it. But disks are counted for a checkpoint and its
successor. With the one that the job took meanwhile they were full, so no later one could be saved.

## Fix
It is given up when two checkpoints in a row have found no room, and the second was no earlier than it. The checkpoint that the job can reach stays.

## Test
`HoldersAway.TheirCheckpointMakesRoomOnTightDisksOnceTheJobHasPassedItAndNoSooner`. It was not tried on real processes.

## Cost
This is an exception to that rule. If the gang breaks before its next checkpoint, the job goes on from the earlier one even if the holders have just returned. If there is no earlier one, its range starts again.
Until it has passed the one that is set aside, it still saves only once on such disks.

Checked independently of the code: that exception could lose the furthest checkpoint. [N205](N205-room-made-at-the-furthest-checkpoint.md) has replaced it.
