# N457. Damage to the tree of a voter's database went unseen once the page cache had it too

Found by a tester.

## How it showed

While attacking the fix of [N448](N448-rot-in-a-running-voters-log.md). A bit of a page's own number was flipped on all five voters, in the cache as on the disk, as after an eviction. None was replaced, and after a power cut etcd started on none.

## Cause

The audit hashes only keys and values. etcd walks the whole tree only when it starts.

## Fix

The scrub walks the tree too. It checks each page's number, kind and length, where its elements lie, and that each lease can be read.

etcd writes meanwhile, so a page counts as damaged only if the way from the root to it shows that again between two commits ([N461](N461-scrub-condemns-sound-voters.md)). A copy from etcd's own snapshot would have been steady, but takes as much disk again.

## Test

`DatabaseTree.WritesAreNoDamageButAnyBitOfAPagesHeadIs`, on a real member's database.

## Cost

The scrub reads every page's head. Harrow knows one more of etcd's formats.
