# N759. A result was stored on nodes that had been called safe to stop

Found by a tester.

## How it showed

While attacking the fix of N804. Two of a cluster's three large disks were drained. A later job's result fitted only the large ones, so two of its copies went there. Once those nodes were stopped, one failure took the result away.

## Cause

Drained nodes were a last resort for any new file.

## Fix

Inputs, sums and results go only to nodes that are not being drained, as checkpoints do since N625. A repair may still use one, since that only adds a copy.

## Test

`Restoring.AResultIsNotGivenToDrainedNodesThoughNoOthersTakeIt`.

## Cost

Such a job now computes, and then keeps trying to store its result until the drain is undone. Meanwhile it can keep others waiting for disk, as in [N802](bug-N802-stranded-job-keeps-the-disks.md).
