# N950. In a large cluster with few roomy disks, an accepted job never ended

Found by a tester.

## How it showed

Of 195 nodes, three had room for a result of 30.5 MiB. The job was accepted, and computed again and again: "cannot store 30.5 MiB on 3 nodes: 63 of 65 failed".
A job that had paused on full disks did not end either when three were emptied.

## Cause

Inputs, sums and results were offered only to a sample of 64 nodes, which are neighbours in a fixed order. Two nodes that are further apart were never in one sample.
Acceptance and the allocator count on the whole cluster.

## Fix

When a copy needs another node and the sample has none left, the store goes on to all live nodes that are not being drained. The copies that it has made by then stand.
A copy that must leave a node that was drained meanwhile may go to any node too. The repairer already used all.

## Test

`Restoring.AFileFindsTheFewNodesThatTakeItAmongManyThatDoNot`, which fails without the fix. The tester's job is now done and right, and an input of the same size is accepted.

## Cost

Only when a sample is used up: one listing of the live nodes, and up to one request to each. Checkpoints still go to the gang and to a sample; a job that finds no room there goes on without them, as before.
