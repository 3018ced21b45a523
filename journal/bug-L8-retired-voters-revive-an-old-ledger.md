# L8. Retired voters revived an old ledger, and the true one was deleted

## How it showed

The five founders failed in three rounds, each repaired. After a power cut they booted first, started their old logs, and denied a finished job. The true voters then deleted theirs.

## Cause

The proof assumed that one of any five voters has a good disk. But nobody repairs a retired voter's disk, so their faults add up. And a node deleted its log for any ledger that served and did not list it.

## Fix

- A restart also asks the other nodes in the roster. It waits until three have answered, or until the silent ones could not be a set of voters. The manager writes the roster as soon as more
  nodes have joined, and voters read it twice a second, so those lists are fresh.
- The ledger keeps a key for every member that it has had. A node gives up its log only for a ledger that has its member's key, and has removed that member.

## Test

`RestartTest.RetiredVotersWaitForTheNodesThatMayHaveReplacedThem`, `RestartTest.ALogIsNotGivenUpForALedgerThatNeverHadItsMember`, and their rules in `RestartRulesTest`.

## Cost

Availability: in a cluster of ten nodes or more, the five voters alone no longer restart the ledger after a power cut. With two of their disks lost or plainly old, that holds from eight nodes on.
They say whom they wait for, and `harrow recover` overrules them. The ledger grows by one small key for each join.

No rule can make the retired voters wait for nodes that they never heard of. If only such nodes know better, and are off, the old ledger can still start. The true logs are then kept.
The same holds, by choice, for up to four known nodes if the five disks all look current: otherwise three late nodes would keep every cluster of eight down.
And it holds if three of the other nodes answer, but were off while the voters changed: otherwise a large cluster would wait for twelve of its sixteen contacts.
`RestartRulesTest.RetiredVotersDoNotWaitForSuccessorsThatTheyNeverHeardOf` expects that failure.

## What was not chosen

Waiting for the other nodes only for a while. Machines can be late by any amount.
