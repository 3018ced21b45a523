# S9. Nodes that relayed a job's inputs waited for each other

Found by the review of `6b9627d`, independently of the code.

## How it showed

A member was killed while two gangs fetched 103 MiB of tensors. The next gang fetched through the other one, which was fetching through a member of the first. The job did nothing for over 75 s.

## Cause

The tree of relays is free of circles at any one moment, but members keep the relays that they were given. A relay was waited for by the file's size alone: 2 s and 1.2 s for each megabyte.

## Fix

A node asks its relay when bytes last came to it, or to a relay before it, and goes to the holders once that is 5 s ago. Relays in a circle can only pass old times round.

## Test

`Blobs.RelaysThatWaitForEachOtherTurnToTheHolders`, and `Blobs.AChainOfRelaysIsWaitedForWhileBytesComeToItsFirst` for the other side.

## Cost

A new call between nodes, a few times a second while a relay is waited for. A circle still costs 5 s for each of the two inputs.
