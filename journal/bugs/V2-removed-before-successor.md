# V2. Two failures stopped the ledger for good, because a healthy voter was removed before its successor voted

Found by the review of `6b9627d`, independently of the code.

## How it showed

Two nodes crashed during a drain, or just after a leader had lost two of its links. Two of four voters were left, and the ledger waited for the operator.

## Cause

The manager removed the old voter first and promoted its successor afterwards. It also took its own failure to reach a voter as proof that the voter was lost.

## Fix

The successor is promoted first, for every kind of replacement, so there are six voters for a moment. Six survive as many failures as five, so the manager's opinion of who is lost no longer bears on that, and needs no confirming. Only a node that succeeds its own member has that removed first, and only once the node itself reports that it has ended.

## Test

`ReplacementTest.ASoundVoterIsRemovedOnlyOnceItsSuccessorVotes`; `MembershipRulesTest.AlwaysEndsWithFiveSoundVotersAndNoMoveLowersTheFailuresSurvived`; and `tests/test_voters_under_load.py`, which kills two voters at the moment of a removal.

## Cost

A dead voter stays a member until its successor has caught up, and a restart in that time waits for its node. So does a paused former leader, which on waking after 8 s or more could end all leases. Writes need four disks while there are six voters. In a cluster of five nodes, a hung member is replaced only after its watchdog has stopped it.

Checked independently of the code: the changed cases of `membership_rules.test.cc`, one by one. The random one had stopped asserting that all five end sound and voting, and does again. The others are as strict as before, for the new order of moves.
