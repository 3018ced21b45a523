# S10a. A member that was cut off was not blamed for its failed saves

Found by the review of `6b9627d`, independently of the code.

## How it showed

A job's one node reached the ledger but no other node. It computed on unsaved for as long as it was watched, beside six idle nodes.

## Cause

Only a member whose own disk had no room was ever dropped for a failed checkpoint.

## Fix

A gang whose checkpoint is 10 s late, for whatever reason, has its links tested: see [S4](S4-bad-link.md).

## Test

`Standstill.AJobLeavesALinkThatIsBadButNotCut`, with a gang of one. In the case that first showed it, the job computed unsaved for 23 s.

## Cost

The work since the cut is lost.
