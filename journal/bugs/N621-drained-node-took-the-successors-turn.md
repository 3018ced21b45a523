# N621. A drain never ended if the only successor had once been away

Found by a tester.

## How it showed

Two of seven nodes were drained, a voter and another, while the only possible successor was restarting. Long after it was back, the drain still said "it votes".

## Cause

A node that has failed to join comes after all others, so the drained node was chosen. It was then declined for being drained. As it was never invited, it never failed, and kept its turn. A rotten voter was never replaced either.

## Fix

A node that is being drained is no candidate at all, unless a voter is missing or has failed. So whoever is chosen for a repair is also invited.

## Test

`MembershipRulesTest.ANodeThatIsBeingDrainedTakesNoTurn`. Since [N981](N981-a-retired-node-got-a-vote.md) it does not replace a failed voter either.

## Cost

None.
