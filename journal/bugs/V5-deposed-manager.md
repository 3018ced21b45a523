# V5. A deposed manager woke and removed a second voter, so the quorum was two

Found by the review of `6b9627d`, independently of the code.

## How it showed

A manager was paused just before a removal. Its successor removed another voter, and the first then woke. For 7 s there were three voters.

## Cause

etcd forwards a removal from any member to the leader, and cannot make it conditional.

## Fix

A removal is first written in `ledger/removal`, on condition that no manager has decided on a removal or a promotion since the members were read. Every manager finishes that removal before any other. So one that lands late finds its member gone.

## Test

`ReplacementTest.ARemovalThatLandsLateLeavesFourVoters`; `MembershipRulesTest.ARemovalThatMayYetLandIsFinishedBeforeAnyOther`.

## Cost

One read and one write for each change, and one new key.
