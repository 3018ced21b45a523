# N468. The remaining shards of a lost checkpoint keep their holders' drains from ending (open)

Found by a tester.

## How it showed

While attacking the fix of [N462](bug-N462-lost-shards-hold-up-a-drain.md). A job had lost its inputs and its checkpoint, on six of seven nodes, which is beyond the failure model. The drain of the seventh still said "shards of checkpoints on it: 4" after 125 s. Cancelling the job ended it.

## Cause

Too few shards are left to move the rest, and only a gang gives a checkpoint up.

## Fix

None has been tried. A drain could leave out a capture that its holders show to be lost, but would have to ask all of them each time that it is read.

## Test

`CareOfCheckpoints.TheLastShardOfALostCheckpointStillHoldsUpADrain` is expected to fail.

## Cost

None.
