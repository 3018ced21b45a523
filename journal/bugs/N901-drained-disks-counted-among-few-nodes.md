# N901. Drained disks counted again while fewer than five nodes stayed, and no message named the drain

Found by a tester.

## How it showed

Of seven nodes, two were drained, one of them with one of the three large disks, and another was briefly dead. A job whose result needed all three was accepted, despite [N759](N759-result-on-drained-nodes.md).
It computed, and then stood at 0.99: "it needs 1 node, but one after another has failed it". With no dead node it was refused, but told only to "give the nodes a larger --disk".

## Cause

With fewer than five nodes staying, a job is planned for the drained ones too, and the list of disks was made from the nodes that it is planned for.

## Fix

The disks are listed on their own (`DiskSizes`), without the drained ones. The refusal says how many it leaves out, and that a drain can be undone.
A job that node after node has failed now names the drain in its `reason`, as a paused one does. That is what a job shows if it was accepted before the drain.

## Test

`DiskSizes`, `Allocate.AJobThatTheRemainingNodesHaveFailedNamesTheDrain`, and `test_a_result_that_needs_a_drained_disk_is_refused`, which now also asks for the remedy.

## Cost

Such a job is refused during a failure too. The messages name a drain even if undoing it would not be enough.
