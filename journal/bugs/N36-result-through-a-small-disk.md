# N36. A result cannot be downloaded through a node whose disk has no room for it

Found by a developer, while fixing or checking other bugs.

## How it showed
By looking for other cases of [L4](L4-repair-through-own-disk.md), and then in the test. Such a node answers 503. Clients go on to the other addresses
that they were given, so it matters only if none of those has room or a copy. Nothing is lost.

## Cause
A node that holds no copy fetches one to its own disk, and sends that.

## Fix
If it cannot fetch a copy, it has the holders check theirs, and passes the result on in pieces of 64 KiB, from whichever of them answers. As with a file, the connection is broken before the last byte
unless the bytes that were sent have the result's digest.

## Test
`tests/test_results_and_full_disks.py`, which failed without the fix, and `Blobs.ANodeWithoutRoomReads*`. The test that the 503 names the holders went with that 503.

## Cost
Such a download makes one request for each piece, on a thread of the slow lane. If no holder answers, the 503 comes up to 10 s later.
