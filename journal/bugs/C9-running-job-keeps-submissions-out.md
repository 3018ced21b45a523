# C9. One running job kept others from being accepted

Found by the review of `6b9627d`, independently of the code.

## How it showed
While one job ran on every node, each answered another user's network of 4,500 tensors, or the environments of 1,300, with 429, for as long as the first job lasted.

## Cause
A small node plans a large network in the memory that its gang leaves free. If none had enough, the submission never became a job, and so the allocator never made room for it.

## Fix
Unless a quarter of the nodes are idle, the node writes `jobs/wanted/NODE`. The allocator recalls it as if it were being drained, and the node plans once its gang has left,
while the client waits (`node/accept/node_recall.h`, `schedule/allocator/wanted_nodes.h`). Planning that a new gang has interrupted begins again in the same way, so a stream of
short jobs cannot keep it out either. A job that needs the node says why it waits.

That must not become a way to stop others' jobs. So a user has one such node at a time, and then none for as long as that one was away (3 to 60 s), and its search is cut to 45 s.

Unpacking also borrowed all of the gang's memory or none. It now doubles what it has.

## Test
`test_a_job_on_every_node_gives_one_up_to_plan_anothers`, and `Allocate.AJobMakesWayWhileOneOfItsNodesIsWantedForPlanning`.

## Cost
The running job regroups twice, and waits meanwhile if it needs every node, or if that node was its coordinator. A user's next such submission waits at least 3 s, so one who sends dozens at once to a full cluster may need more `patience`.
Two new keys in the ledger. Nodes of 256 GB hold back 4 GiB for planning, and never come here below some 300,000 tensors.
