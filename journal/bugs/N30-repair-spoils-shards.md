# N30. The repair of a checkpoint could replace good shards with wrong ones

Found by a developer, while fixing or checking other bugs.

## How it showed
It was found by reading the code, and not seen on a cluster. In the test, a capture that was whole before its repair gave wrong bytes afterwards.

## Cause
`protect_again` rebuilt a capture in a file, sent its shards, and only then checked that the disk had not damaged that file. New shards have the
names of the old ones, and fresh checksums. So one bad disk, the repairer's, could spoil a checkpoint on other nodes.

## Fix
Each read of the file is compared with checksums of what was written, which stay in memory (`base/block_checksums.h`). A wrong byte ends the
upload that it was meant for, so no holder takes that shard.

A first attempt checked the whole file before the sending as well as after it. That left damage between the two checks, and a single wrong read.

## Test
`Captures.ARepairersBadDiskSpoilsNoGoodShard`, which fails with that first attempt too, and `BlockChecksums`.

## Cost
Four bytes of the repairer's memory for each 32 KiB of the capture in hand. The file is no longer read through for a check.
