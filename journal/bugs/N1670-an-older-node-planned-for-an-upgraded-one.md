# N1670. An older node planned what was sent to an upgraded one

Found while checking the advice of [N1430](N1430-what-older-nodes-add-up.md), to submit to an upgraded node. With one of six nodes upgraded, 20 jobs were sent to it, six at a time. Three were wrong, by 32%, 100% and 4e16, and one was falsely inexact.

## Cause

A node that is busy planning hands further submissions to the node that the allocator names, of whatever release. That one planned them with the faults of [A1](A1-imaginary-weights-in-the-mirror.md) and [A11](A11-mirror-let-rounding-grow.md).

## Fix

An upgraded allocator names no node that is older than the submission's holder. If an older allocator does, the holder takes the turn itself.

The same 20 jobs were then all right: with one node upgraded, with four, and while five were taken back.

## Tests

`test_what_is_sent_to_an_upgraded_node_is_planned_by_no_older_one` and `Submissions.NoneIsPlannedByAnOlderReleaseThanItWasSentTo`. The holder's own part needs an allocator of format 7, so only the runs above have covered it.

## Cost

During an upgrade, a burst is planned by fewer nodes. A network that needs a whole node to plan it waits for an upgraded one that is idle. One that needs a larger node gets 503, and that node's address, if all such nodes are older.
