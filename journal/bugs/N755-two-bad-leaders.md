# N755. Two voters that lost large packets passed the lead to and fro

Found by a tester.

## How it showed

While attacking the fix of N749. With that fault at the two voters with the lowest addresses, the lead moved between them every 9 s, and no job was accepted until it was healed.

## Cause

A follower with the fault misses any leader, and the lowest address goes first. It asked the other followers in small packets.

## Fix

Followers ask each other with the same 10 KiB. One that has the fault then finds no ally, and takes nobody's turn.

The lead then settles in about 12 s, but jobs were still slow beside such nodes: see [N820](N820-each-job-tries-a-bad-node.md).

## Test

The scene `leader_drops_large_packets`, which now strikes the likeliest successor too. It shows this bug only if the first leader has one of the two lowest addresses; the tester's script waits for that.

## Cost

None.
