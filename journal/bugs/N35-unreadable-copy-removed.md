# N35. A copy that could not be read for a while was removed, even the last

Found by a developer, while fixing or checking other bugs.

## How it showed
By reading, and then in the test: two holders were wiped, the reads of the third failed for a moment, and the blob was gone though its bytes were sound.

## Cause
`BlobStore::verify` took two failed reads, like two wrong ones, for damage. A cable or a controller can fail any number of reads and then recover.

## Fix
A copy is removed only if two reads succeed, and agree on a wrong digest. Otherwise it does not count, so repair makes up for it, but it stays until a good
copy replaces it or the collector finds it surplus.

## Test
`Blobs.ALastCopyOutlastsADiskThatCannotBeReadForAWhile`. `Blobs.ACopyThatCannotBeReadIsReplaced` guards the replacement, and passed before too.

## Cost
To replace such a copy, a node needs room for both. A disk that gives the very same wrong bytes twice, and the right ones later, still loses its copy.

Checked independently of the code: two reads that were wrong in the same way still removed a last copy, which is [N203](N203-same-misread-twice.md).
