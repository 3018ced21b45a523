# N560. A gang that had finished another range won a race to resume before it had read anything

Found by a tester.

## How it showed

A job had two gangs, for its answer and its check. One lost a member, and its successor was slow for a while. The other finished, joined [the race](N240-slow-node-computes-snapshots-again.md),
and within 45 ms "had resumed". The late gang was dismissed with its restore. With a slow heir the job stood still for 63 to 80 s. The answers were right.

## Cause

`Gang::is_starting` asked whether the gang had made any step in all its assignments.

## Fix

It asks only about the present one. So such a gang can also be found late itself, and stops at once for a recall while it restores, as the documents said.

## Test

`Uneven.AGangThatHasFinishedAnotherRangeWinsNoRaceBeforeItHasResumed` fails without the fix. The simulator had the same flaw: its gangs restored in no time after their first range.

## Cost

None.
