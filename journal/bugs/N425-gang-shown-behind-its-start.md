# N425. A gang was shown behind the checkpoint that it had started from

Found by a developer, while fixing or checking other bugs.

## How it showed

The fault trial *bad_disks* found a gang at step 1725, after a checkpoint at 1725.75. The record shows that it had started from a later one, at 1730.25, within the same phase. No work was lost, but its `current_step` went back.

## Cause

The part of a long operation was added to a gang's step only while its job's newest checkpoint lay in that operation, or if the gang had resumed after a failure. This one had started from another gang's invariant work, and that gang then saved again.

## Fix

The coordinator keeps, for each gang, the last checkpoint that it saved or started from, and never shows it behind that.

## Test

`Coordinator.AGangIsNeverShownBehindTheStageThatItStartedFrom` has the trial's order of events. It uses the new field, so it could not be run on the old code.

## Cost

`GangStatus` has one more field.
