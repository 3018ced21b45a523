# N1721. Totals whose save had failed filled a disk

Found by an independent test of [N961](N961-adding-up-without-a-word.md)'s fix. A job that was paused for want of a third disk stayed so after room was made.

## Cause

A save that found only two holders left its copies there. Nothing named them, and the collector leaves all files of an unfinished job.

## Fix

A failed save asks all nodes to remove its copies.

A kill between a save and its record still leaves one total until the job ends. A total that was saved can take the result's room until the adding has failed twice.

## Test

`GangWork.ATotalThatCannotBeSavedLeavesNoCopies`.

## Cost

One more read of each total, and a call to each node after a failed save.
