# N203. A disk that gave the same wrong bytes twice lost its copy for good

Found by a developer, while fixing or checking other bugs.

## How it showed
By reading the fix of N35, and then in the test: the last copy of a blob was removed while its disk misread it.

## Cause
Two reads that agreed were taken as proof that the bytes on the disk were wrong. A controller's cache can repeat itself.

## Fix
The copy is moved to `store/damaged`, and counts as missing. It is read again whenever it is asked for, and comes back if it is right. It goes when a good copy takes its place,
when three holders confirm theirs, or with its job. A disk with no room for both gives it up once one other node has confirmed a good copy.

## Test
`Blobs.ALastCopyOutlastsADiskThatGivesTheSameWrongBytesForAWhile`, `Blobs.ADamagedCopyMakesWay*` and `Care.ADamagedCopyOfAResult*`.

## Cost
A damaged copy keeps its room for some minutes, or until its job ends.
