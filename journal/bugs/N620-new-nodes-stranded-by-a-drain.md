# N620. Replacing the old hosts left new nodes out for good

Found by a tester.

## How it showed

Ten nodes were added to five. The five were drained, and stopped once they were "safe to stop". In three runs of four, up to five of the new nodes answered 503 from then on, even after a restart.

## Cause

A node rereads the roster every 30 s. The one that it had read named only the old nodes, and their drain took 10 s. Afterwards it asked only dead addresses. The membership manager called on absent founders, but on no other node. A node that was off while all that it knew were replaced was stranded in the same way.

## Fix

Before it removes a drained voter, the manager tells the roster to all live nodes, so they keep their leases. It also tells it, in turn, to every known node that is not live, so one that missed the news or was off comes back.

A node that returns at a new address, after all that it knew have gone, still needs `contacts`: nobody knows where it is.

## Test

`VoterTest.NoNodeIsStrandedWhenAllThatItKnewAreDrainedAndStopped`.

## Cost

One call to each node for each drained voter, which a silent node delays by 5 s. Every 2 s the manager reads 56 records, and waits up to 0.5 s for absent nodes that are silent, as it did for founders.
