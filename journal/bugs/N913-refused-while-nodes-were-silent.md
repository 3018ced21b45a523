# N913. A valid job was refused for good while nodes were silent for a moment

Found by a whole run of the tests, at `417d3d6`.

## How it showed

`test_the_smallest_node_holds_its_cap_while_it_computes_and_plans_for_a_crowd` failed once: on six running nodes, a job was refused since "there are 1".

## Cause

Five nodes were missing from the list of live ones. Their logs were not kept, but they had probably withdrawn, and rightly: the test holds their computing threads, and when it was made to do so for 70 s, two nodes found themselves hung. A refusal is final, and was held back only if enough of those answered a roll call within a second.

## Fix

It is held back unless their ports refuse connections. The client gets 503, with the same reason, and tries again.

## Test

`Profile.SilentNodesAreNoReasonToRefuseAJobForGood`. The test that failed is unchanged.

## Cost

If too few nodes are live and the others' hosts are off, a submission fails only when its client's patience ends.
