# N641. One damaged voter could reject a write that had committed, or make a scan stale

Found by a developer, while fixing [N640](N640-two-damaged-voters-witness-each-other.md).

## How it showed

In tests with real members. A write was reported as rejected, "nothing happened", though the sound members had committed it. A scan gave an old value from its second page on.

## Cause

The witness was asked at the revision that the first member named, and a damaged member may name an old one. A rejection left no trace by which to tell, and nor did a write that changed nothing.
A scan went on from the first member's revision, though the witness had agreed only on the first page.

## Fix

Every witnessed transaction that writes or has conditions puts a random token and its verdict in `ledger/receipt`, whether or not its conditions hold. Three members must show that receipt, and the same reads, at its revision.
A member's word that a put's lease has ended leaves no receipt, so that outcome is now unknown.

A page has the latest of three members' revisions, and three must hold it at that revision.

## Test

`TwoBadDisksTest.MembersThatJudgeAConditionWronglyGiveNoVerdict` and `MembersThatSkipWritesHideNoneFromAReadOrAScan`.

## Cost

One small put in each write, in a new key, and a revision for each rejected one. Up to two more requests for a page.
If etcd is given a quota of its own, which Harrow does not do, deletions too now wait until its alarm is answered.
