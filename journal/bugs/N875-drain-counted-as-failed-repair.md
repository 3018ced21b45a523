# N875. A repair that a drain had overtaken counted as one that had failed

Found by a tester.

## How it showed

While attacking the fix of [N704](N704-repair-onto-drained-nodes.md). The log warned that a blob could not yet be repaired, up to eight times a run. Even an endangered blob then went on the list that gets only a share of the repairer's time. That delay was not measured.

## Cause

`DrainedMeanwhile` is an `Unavailable`, and the repair of blobs did not tell them apart.

## Fix

It is no warning, and the next scan takes the blob up with the endangered ones.

## Test

`CareOfCheckpoints.AResultsRepairThatADrainOvertookIsNotCalledAFailure`. It shows the warning, not the delay.

## Cost

None.
