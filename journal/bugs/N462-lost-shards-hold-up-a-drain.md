# N462. The shards of a lost checkpoint kept their holders' drains from ending

Found by a tester.

## How it showed

While attacking the fix of [N622](N622-lost-blob-holds-up-a-drain.md). `harrow recover` had brought back a deleted job that had a checkpoint. A drain still said "shards of checkpoints on it: 2" after 130 s, though no node had one.

## Cause

Only a gang's failed restore gives a checkpoint up, and a job that lacks its inputs forms no gang.

## Fix

As for copies, a drain does not count the shards that the live node says it lacks.

## Test

`CareOfCheckpoints.ShardsThatANodeLacksDoNotHoldUpItsDrain`.

## Cost

Usually one more call each time that a drain is read.
