# N460. One damaged voter could give a job an id from the future, and its name then meant that job for good

Found by a tester.

## How it showed

While attacking the fix of [N641](N641-one-damaged-voter-gave-verdicts-and-revisions.md). After a power cut with one flipped bit, one voter counted revisions 2^20 ahead. Long after the repair, `client.job("energy")` gave 189, where the newest job of that name gave 207. It showed in 11 of 34 power cuts with one or two such disks.

## Cause

An id begins with the ledger's revision. That came from a plain read, for which three members must agree on the entries, but not on the revision.

## Fix

It comes from a page, which three members must hold at that very revision.

## Test

`TwoBadDisksTest.MembersThatJudgeAConditionWronglyGiveNoVerdict`.

## Cost

Up to two more requests to the ledger for each submission.
