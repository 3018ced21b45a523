# L6. The scrub read the page cache, and not the disk

Found by the review of `6b9627d`, independently of the code.

## How it showed
The three copies of a result rotted on a block device 35 s apart, and none was noticed. Without the cache the result was gone.

## Cause
A holder checked a blob or a shard with ordinary reads, and the scrub's own rounds kept it cached. A round also had no bound: it took ten times
as long as reading the store, began again with each repairer, and could spend nearly all its time on large samples.

## Fix
A holder drops a file's cached pages before it checks it (`forget_cached`). The rests of a round add up to a day at most. A long round notes its place in the
ledger each minute, under `care/scrubbed-up-to`. The time that samples take is owed to the round. A copy is removed only after two reads have been wrong, the
second from the disk, since one wrong read used to destroy a good copy.

## Test
`HoldersCheckTheirDisksAndNotThePageCache` in `Blobs` and `Captures`, which count the bytes read from the disk; `Scrub.TheRestsOfARoundAreBoundedHoweverLargeTheStore`;
`Care.TheScrubGoesOnWhereItsLastRepairerWasAndSamplesEachHolder`.

## Cost
Every check now reads the disk. A store that takes over 2.7 hours to read is scrubbed for more than a tenth of the time. A file system with a cache of its own, such as
ZFS, may ignore the request; that was not tried.

Checked independently of the code: the case that showed it passes. Two reads that failed still removed a copy, which [N35](N35-unreadable-copy-removed.md) has ended.
