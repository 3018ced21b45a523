# N623. A wiped disk waited until the whole store had been read

Found by a tester.

## How it showed

By reading, and then in a test. With terabytes of results, a wiped node's blobs could stay at two copies for hours.

## Cause

The repairer has the blobs of restarted nodes read through, in the order of their keys. After a restart of all nodes, or under a new repairer, that is every blob. A node that was wiped meanwhile also waited for that pass to end.

## Fix

A pass of its own goes first, in which restarted nodes only look for their files. Blobs that lack one are repaired at once. The reading follows as before.

## Test

`Care.AWipedDiskDoesNotWaitUntilTheOtherBlobsHaveBeenRead`.

## Cost

After a node starts, the repairer lists the blobs once more, with one call for each page and restarted holder. A silent holder is waited for once in a pass.
