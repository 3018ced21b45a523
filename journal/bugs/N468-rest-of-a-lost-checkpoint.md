# N468. The remaining shards of a lost checkpoint kept their holders' drains from ending

Found by a tester.

## How it showed

While attacking the fix of [N462](N462-lost-shards-hold-up-a-drain.md). A job had lost its inputs and its checkpoint, on six of seven nodes, which is beyond the failure model. The drain of the seventh still said "shards of checkpoints on it: 4" after 125 s. Cancelling the job ended it.

## Cause

Too few shards are left to move the rest, and only a gang gives a checkpoint up.

## Fix

The repairer asks all holders anyway. If more than two say that they lack their shards of a capture, or have only damaged ones, it notes that in the manifest, and drains leave that checkpoint out. Nothing is removed, and the note goes if the capture can be read again. Holders that are only dead or silent prove no loss, so the drain then still waits.

A drain could have asked the holders itself, but at each reading, and it could not afford to look for damage.

## Test

`CareOfCheckpoints.TheLastShardOfALostCheckpointDoesNotHoldUpADrain`, `OneThatIsLostToDamageHoldsUpNoDrainAndCountsAgainOnceItIsReadRightly` and `OneWhoseHoldersAreOnlyAwayStillHoldsUpADrain`.

## Cost

A new field in format 6, `Manifest::lost_capture`, and one write for each lost checkpoint.
