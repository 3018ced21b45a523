# N30. The repair of a checkpoint could replace good shards with wrong ones

## How it showed
It was found by reading the code, and not seen on a cluster.

## Cause
`protect_again` rebuilt a capture in a file, sent its shards, and only then checked that the disk had not damaged that file. New shards have the
names of the old ones, and fresh checksums. So one bad disk, the repairer's, could spoil a checkpoint on other nodes.

## Fix
The file is checked before any shard is sent, and again afterwards. A file that is damaged between those two checks can still do it; a gang then finds
the capture's own checksums wrong, and gives the checkpoint up.

## Test
None of its own: the damage must strike within one call.

## Cost
One more reading of the file.
