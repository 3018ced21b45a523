# N445. The drain of a dead node never ended if its successor had its address and voted

Found by a tester.

## How it showed

A new host took a dead voter's address, under a name of its own. `harrow drain` of the dead one said "it votes" for ever.

## Cause

The roster knows voters only by address.

## Fix

A dead node whose address a live one has does not vote.

## Test

`Care.ADeadNodeIsNotTakenForTheVoterThatHasItsAddressNow`.

## Cost

None.
