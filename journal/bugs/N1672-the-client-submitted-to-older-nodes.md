# N1672. The Python client submitted to older nodes, though it was given an upgraded one

Found by an independent review of [N1670](N1670-an-older-node-planned-for-an-upgraded-one.md). With three of six nodes upgraded, 8 of 12 jobs of cold samples gave `0, bounded`.

## Cause

The client learns of all nodes, and spreads its submissions over them. It could not tell their releases apart.

## Fix

`/v1/nodes` gives each node's `format`. The client submits to an older node only while all newer ones have failed it lately. Never doing so would stop all submissions when the first upgraded node dies.

A node of format 7 lists no formats, so a client that has asked only such nodes still spreads its jobs over all. That is part of [N1430](N1430-what-older-nodes-add-up.md).

## Test

`test_what_is_sent_to_an_upgraded_node_is_planned_by_no_older_one`, whose client is no longer pinned.

## Cost

During an upgrade, uploads go to fewer nodes.
