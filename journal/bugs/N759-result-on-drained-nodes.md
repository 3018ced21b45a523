# N759. A result was stored on nodes that had been called safe to stop

Found by a tester.

## How it showed

While attacking the fix of N804. Two of a cluster's three large disks were drained. A later job's result fitted only the large ones, so two of its copies went there. Once those nodes were stopped, one failure took the result away.

## Cause

Drained nodes were a last resort for any new file.

## Fix

Inputs, sums and results go only to nodes that are not being drained, as checkpoints do since N625. A repair still used one, which was [N832](N832-repair-onto-a-drained-node.md).
A second tester showed that such a job was then still accepted, began, and kept later ones waiting for disk. So a drained node's disk no longer counts at acceptance.

## Test

`Restoring.AResultIsNotGivenToDrainedNodesThoughNoOthersTakeIt` and `test_a_result_that_needs_a_drained_disk_is_refused`.

## Cost

Such a job is refused, with the figures, until the drain is undone, and an input that needs that disk gets 503. One that was accepted before the drain computes, and then keeps trying to store its result until the drain is undone. Meanwhile it can keep others waiting for disk, as in [N802](N802-stranded-job-keeps-the-disks.md).
