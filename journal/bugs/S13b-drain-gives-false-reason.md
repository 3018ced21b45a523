# S13b. A job that a drain had paused said that the node was dead

Found by the review of `6b9627d`, independently of the code.

## How it showed

With six nodes alive and one draining, a job for six said "only 5 nodes are alive".

## Cause

The allocator leaves draining nodes out before it counts.

## Fix

The reason begins by saying how many nodes are being drained, and that its figures leave those out.

## Test

`Allocate.AJobThatIsPausedByADrainSaysSo`.

## Cost

None.
