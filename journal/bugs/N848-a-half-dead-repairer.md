# N848. A repairer that passed no large packets kept its office, and nothing was repaired

Found by a tester.

## How it showed

While attacking the fix of [N835](N835-copies-on-a-half-dead-node.md). With a wrong MTU on the repairer's node, a killed node's results were not repaired in 125 s, and no drain ended. Nothing was logged.

## Cause

The office is held with small messages. Every turn then failed as it read the ledger, and was quietly tried again.

## Fix

A repairer steps aside when all its turns have failed for 20 s, or half of its large echoes have been missed four times in a row. Its successor then finds that node half-dead.

## Test

`Care.ARepairerThatCannotReadTheLedgersPagesLeavesItsOffice` and `Care.AndSoDoesOneWhoseEchoesReachNobody`

## Cost

If the whole network is that bad, the office goes round, and each successor checks the store anew.
