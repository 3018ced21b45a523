# N1672. The Python client submitted to older nodes, though it was given an upgraded one

Found by an independent review of [N1670](N1670-an-older-node-planned-for-an-upgraded-one.md). With three of six nodes upgraded, 8 of 12 jobs of cold samples gave `0, bounded`.

## Cause

The client learns of all nodes, and spreads its submissions over them. It could not tell their releases apart.

## Fix

`/v1/nodes` and `/v1/health` give the `format`. A node of format 7 gives none, so a client that has only its list asks all nodes for their health, and takes the list of one that does.
The client and the command then submit to upgraded nodes alone. The client remembers those by their ids, until they are drained and stopped, or answer as format 7 again.

The first fix only preferred upgraded nodes, so that submissions would go on when the only one dies. A review showed that one 503 then sent 30 s of submissions to older nodes.
It also left out the command, older nodes that were given by a host's name, and clients that had asked only older nodes.

What is left is part of [N1430](N1430-what-older-nodes-add-up.md): a client that no upgraded node has answered takes the cluster for one of format 7. The command asks for 2 s, and the client for 3 s once a minute.

## Test

`tests/test_submitting_during_upgrade.py` and `SubmitDuringUpgrade.*` have mock nodes, and `test_what_is_sent_to_an_upgraded_node_is_planned_by_no_older_one` has real ones.

We also ran five nodes of format 7 beside one upgraded. That one accepted all 17 jobs that were sent by way of an older node, eight of them across a pause of 20 s. Submissions went on when it was taken back.

## Cost

During an upgrade, uploads go to fewer nodes. **While all upgraded nodes are down, or cannot plan a job, its submission waits, and raises `Unavailable` after the client's patience.**
A client that submits lists the nodes up to once a second. In a cluster of format 7, a silent node delays each command's submission by 2 s, and the client's by up to 3 s a minute.

## How it ended

Format 9 runs beside format 8 only, so no node of format 7 can plan, coordinate or add up for it. The code that kept work from such nodes was deleted, in the client, the command, the queue of submissions and the coordinator, and its tests with it.
