# N31. A checkpoint was sent from one read of the disk, and checked on another

Found by a developer, while fixing or checking other bugs.

## How it showed
By looking for other cases of [W17](W17-unchecked-read.md), and then in the test. It was not seen on a cluster.

## Cause
What a member had spilled of a capture was read to make shards, which got fresh checksums, and then read again to be checked. If only the first read
was wrong, the checkpoint was confirmed and its predecessor removed. The damage would show at the next restore, and cost all the range's work.

## Fix
`CaptureImage::read` compares what the disk gives with checksums of what was spilled (`base/block_checksums.h`). A wrong read costs that one checkpoint,
and the one before stays.

## Test
`CaptureImageTest.BytesThatTheDiskMisreadsAreNotSent`, and `BlockChecksums`.

## Cost
Four bytes of memory for each 32 KiB of a capture, and a checksum of each spilled byte that is read. The time was not measured.
