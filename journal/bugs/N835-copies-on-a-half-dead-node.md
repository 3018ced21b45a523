# N835. Copies on a node that passed no large packets counted as good

Found by a tester.

## How it showed

A node with a wrong MTU stayed listed as alive, and none of its results was copied in 125 s. When the other two holders were killed, the result could not be read.

## Cause

A holder was judged by small messages. They show that its disk has the bytes, and not that anybody can get them.

## Fix

The repairer sends the nodes large echoes in turn (`care/half_dead.h`). One that misses four in a row, while most others answer, counts as gone for the repair of copies and of shards. It is still turned to if it has the last copy of a file, though not for a shard.

## Test

`Care.CopiesOnANodeThatPassesOnlySmallMessagesAreMadeAnew`

## Cost

An idle cluster's repairer sends and receives 1 KiB a second for each node, up to about 200 KiB. Finding such a node takes 20 to 30 s, and up to about 65 s among 512.
