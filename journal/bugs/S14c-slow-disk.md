# S14c. A slow disk could slow a job without limit, and without a word

Found by the review of `6b9627d`, independently of the code.

## How it showed

The documents admitted it. In the simulator, a job that had once had to take a slow node back kept it when a sound one came, and showed `running` with no reason.

## Cause

A member that the rest of its gang could not do without was dropped only once, whatever other nodes there were later.

## Fix

The job asks for a further node, and leaves the slow one as soon as it has that. Until then its `reason` names the node. If the cluster has no better node, nothing can be done: the alternative to a slow job is none.

## Test

`Standstill.ASlowNodeThatWasKeptIsLeftOnceThereIsABetterOne` and `Standstill.AJobThatCannotDoWithoutASlowNodeKeepsItAndSaysSo`.

## Cost

None. If more than two disks are slow, they are still taken for the cluster's usual ones, and kept.
