# N780. A job was planned to need every node, or the one large node (open in part)

Found by a tester.

## How it showed

On seven nodes of 128 MiB and one of 2 GiB, the environments of a 9 x 60 strip were planned for the large node. It died, and the job stayed paused beside seven idle nodes,
which ran the same network when it was submitted again. The same happened to an 11 x 12 strip that was planned for all of eight nodes of 64 MiB. Nothing warned of it.

## Cause

A job has one plan for life, and spare nodes were only a mild preference among layouts of one slicing. On unequal nodes the planner did not know of them at all.

## Fix

If the live nodes cannot hold a plan without their two largest, `with_nodes_to_spare` lays the same order out for the others. That plan is taken if it has at most twice
the flops and four times the time. This cures the first case. Otherwise the reply to the submission warns, and a paused job's reason says that it may be submitted anew.

**What stays open.** Where memory is what needs the nodes, fewer of them need slices, and those are dear. Predicted for nodes of 64 MiB:

| strip | on all nodes | without two |
|---|---|---|
| 11 x 12, 8 nodes | 1.1 s | 5.5 s, 6.5 times the flops |
| 11 x 13, 7 nodes | 1.8 s | 7.2 s, 3.3 times the flops |
| 11 x 20, 7 nodes | 2.7 s | 137 s, 32 times the flops |

Every such job would pay that, for a failure that few meet, so always taking the second plan was rejected. The full cure is to plan a paused job again and begin it anew,
which needs its network as it was given, and a rule for when absent nodes are gone for good.
Beginning anew also discards the job's checkpoints while their nodes may be merely away, which was [L3](L3-checkpoint-of-absent-holders.md).

Keeping the rejected layout as the job's fallback was built. The allocator takes it once the nodes have stayed away for five minutes, and for as long as it would take. On seven real nodes, an 11 x 13 strip lost two, began again after 304 s, and was right.
It is commit 17c854bf, and is not in use: it gives up confirmed checkpoints, and the tests of memory caps, repair and backups had not been run with it. It would not help samples or rounded splits.

A whole new search for the fewer nodes, in place of the same order, does not help either. It gave 5.2 s and 2.9 times the flops for the first strip. The last got 239 s without one node, and 329 s without two.

Since [rows run in parts](../decisions/rows-in-parts.md), the 11 x 20 strip fits five nodes at little cost. The expected failure now uses a deep circuit, which would take 8.5 times the flops.

## Test

`Pooling.AJobDoesWithoutTheOneLargeNodeIfThatCostsLittle`, `Pooling.AJobKeepsAllNodesWithAWarningIfFewerWouldCostFarMore` and `tests/test_spare_nodes.py`, whose second test is expected to fail.

## Cost

Jobs that leave no two nodes to spare are laid out once more, and may take up to four times as long. Other plans are unchanged. Each acceptance reads the summary of the nodes once more.
The warning is in no record, so later statuses do not repeat it.

## Since format 9

Such a job no longer pauses for good: it [follows its cluster](../decisions/following-the-cluster.md). The test that is expected to fail asks for more, a first plan that leaves two nodes to spare.
