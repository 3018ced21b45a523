# N581. Two of five voters that swapped disks or addresses were never repaired

Found by a tester.

## How it showed

Two of five nodes were started, each with its own folder, at each other's address. After 160 s three voters worked, and one more failure stopped the ledger. The logs spoke of another history.

## Cause

The manager removed member A, so that the node at A's address could succeed it. That node held B's log, and kept it because B was still a member. B could not be removed before there were five voters again.

## Fix

A node that is made a learner sets aside a log whose owner is a member at another address (`disposal_on_joining`). The learner was added after that node had started, and the log cannot run there, so a quorum without this disk
holds all that it ever confirmed. A node that is not invited still keeps such a log. Removing B first was not chosen, as it would leave three voters.

## Test

`RestartTest.TwoOfFiveNodesThatSwapTheirDisksVoteAgain`. `VoterSearch.TwoDisksThatChangePlacesLoseNothingAndAreRepaired` adds crashes and power cuts, and `FindsThatALogAtAnotherAddressMustGiveWay` puts the old rule back.

## Cost

One log stays in `ledger/member/set-aside/` until the operator deletes it.
