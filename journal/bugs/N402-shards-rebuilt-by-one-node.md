# N402. One node rebuilt all of a checkpoint's lost shards (the largest can still take over 120 s)

Found by a reviewer of earlier fixes, who had not written them.

## How it showed
By reading the fix of [N200](N200-shards-repaired-late.md). Then it was timed: `python -m tests.faults.large_repair` kills one of the eight holders of a checkpoint of 1 GiB, on links of 30 MB/s.
It was protected again after 99 and 92 s, on a busy host. No other node is left for the lost shards there, so each capture is also written anew, in a narrower code.

## Cause
One node, the repairer, rebuilt every worn capture, one after another, and read all of a capture to make one shard. A lost node held shards of about eight members' captures.

## Fix
The repairer hands each worn capture of 16 MiB or more to the least loaded of its surviving holders, asks them every round, and commits their outcomes together. It alone still writes manifests.
A holder loses its captures if it does not answer, or finishes none in 15 s plus a capture's time at 20 MB/s. After two such failures the repairer mends the capture itself, as before.
The same trial then took 26 and 36 s.

Having a running job save at once was not tried. It would do nothing for a paused job, or for the checkpoint that slices share.

## Test
`CareOfLargeCheckpoints`. Its `CapturesAreRebuiltAwayFromTheRepairer` was the expected failure, and fails without the fix.

## What remains
Let a member's part be P. A lost shard is made from six others, so a repair reads 8P. In a gang of eight, each of the seven survivors must send 8P/7, whoever rebuilds.
At 1 GB/s that alone is over 120 s from P = 105 GB on. No scheduling can cure that with this code. Checking, writing and syncing come on top, so expect the limit sooner.
In a large gang more nodes take part, but each capture is still read by one. With 512 members that is P/2.

Shards that were only moved, as for a drain, passed through the repairer until [F9](F9-failures-outran-repair.md).

## Cost
One more call between nodes, and one more round of 2 s before a repair is recorded. Any holder may now need a capture's room on its disk, and a thread, for a while.
Shards made by a holder that was given up stay until their checkpoint goes.
