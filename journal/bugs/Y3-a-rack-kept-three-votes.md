# Y3. One rack kept three of five votes for 155 s after another rack had returned

Seen once in 759 injected faults. The loss of that rack meanwhile would have stopped the ledger.

## Cause

The voters of a rack that falls silent are listed as having failed, and rank behind all other candidates. The best candidate was then a spare node in the crowded rack. It would have improved nothing, so no move was made, and no other candidate was tried.
The list is kept for 180 s (`kSilentNodeMemory`) after a silent node was found, which fits the 155 s. The run itself was not repeated; the rules give the same standstill for those inputs.

## Fix

The rule: no rack keeps three votes while all voters are sound and a node in a rack with fewer than two could take one. Candidates that would not help are left out first, and failures only order the rest.

A node that has failed lately is given a failed vote or the third in a rack or on a host, but no vote that would merely even out 2+2+1 to 2+1+1+1. It may have lost its vote for a bad link, and would bring that back for no gain in safety.

## Options

- Rank racks before failures. Two bad candidates in the emptiest rack would then take turns for good, while a dead voter waits for a successor.
- Forget failures sooner. That shortens the standstill, and brings back the swapping of two nodes with bad links.

## Test

`MembershipRulesTest.NoRackKeepsThreeVotes…` plays 5,000 random clusters until the rules rest. It failed at seed 24 before the fix.

## Cost

If the only node that could take the third vote keeps failing to join, it is tried every 20 s. A learner has no vote, so that risks nothing.
