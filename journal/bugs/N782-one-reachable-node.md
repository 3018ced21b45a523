# N782. The command gave up without asking its one reachable node again

Found by a tester.

## How it showed

Through a tunnel to a TLS cluster of 12 nodes, whose own addresses were silent, one 429 made `harrow submit` exit with 3 after 64 s.

## Cause

The command learns of all nodes and tried them strictly in turn. Each silent one takes 8 s, so its patience ended before the round did.

## Fix

The last node that replied does not wait for its turn. It is asked again once other nodes have taken 4 s, or half the patience if it was itself silent, but then [at least 20 s](N756-short-patience-and-two-paused-nodes.md).

## Test

`ClusterClient.ReturnsToTheNodeThatRepliedBeforeItHasTriedAllSilentOnes`.

## Cost

If that node has since been paused, it takes 8 s of each further half of the patience.
