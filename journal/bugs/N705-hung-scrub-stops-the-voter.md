# N705. A hung scrub stopped a retired voter from tending its next member

Found by a tester.

## How it showed

By reading, and then on real nodes. A read of the scrub hangs, and the voter is replaced. When the node was made a voter again, it was never listed as one. It had no watchdog either, and would neither have managed the voters nor helped to restart the ledger.

## Cause

The thread that does all that destroyed the scrub when its member had gone, and so waited for the read.

## Fix

It only asks the scrub to end, and destroys it once it has.

## Test

`VoterTest.ANodeWhoseScrubHangsCanRetireAndVoteAgain`. A first version killed the member instead, and showed nothing: the node was a voter again at once.

## Cost

The next member's files are not scrubbed until that read returns.
