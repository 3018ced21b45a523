# N206. A checkpoint that was repaired in a narrower code kept its old shards, and a restore did not follow a repair

Found by a developer, while fixing or checking other bugs.

## How it showed
By reading the fix of [N200](N200-shards-repaired-late.md), and then in the tests. In a cluster with no node to spare, a repaired checkpoint took about twice its room.
Disks are counted for a checkpoint and its successor, so on tight ones the successor could never be saved. And a restore that outlasted a repair and further losses called a sound checkpoint lost.

## Cause
Shards were removed only with their checkpoint. A restore read the manifest once.

## Fix
No repair widens a code, so once a narrower one is in the ledger the wider shards are never needed again, however late their holders hear of it. The repairer tells them.
A restore that fails reads the manifest again before it gives its verdict, and goes on if the shards have moved.

## Test
`CareOfCheckpoints.OneThatMustNarrow*`, `Captures.NoRepairWidensACode` and `Restoring.ItFollowsARepair*`. Each failed without its part of the fix.

## Cost
A new call, `remove-wider-shards`. A holder that misses it keeps its old shards until the checkpoint goes, as does one whose shard was only moved.
