# S10d. A save waited 15 s for a silent holder, and without limit for one that trickled

Found by the review of `6b9627d`, independently of the code.

## How it showed

All seven nodes held shards, and one was paused while it received one. No checkpoint counted for 15 s.

The test for [S4](S4-bad-link.md) then showed worse. A node with a lossy link had been left out of its gang, but was still sent shards. A save was unfinished after 41 s.

## Cause

With no spare node to hedge with, a holder was waited for until it had been silent for 15 s.

## Fix

Once all but two shards are held, the last are given up after 4 s and four times what the others took. The capture is then spread over those others, in a narrower code. On a network that is slow throughout, all take about as long, and none is given up.

## Test

`Captures.AHolderThatStragglesWithNoneToReplaceItIsNotWaitedForToTheEnd`, and `member_trickles` in `tests/faults/test_standstills.py`.

## Cost

Such a capture is sent twice, and takes a little more room.

## What failed

A roll call after 4 s of silence found the paused holder, but not the one that trickled.
