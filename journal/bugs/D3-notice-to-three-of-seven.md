# D3. SIGTERM to three nodes of seven lost a result

Found by an independent test of preemption. The three holders of a result got SIGTERM, and their disks went with them. Each logged "handed over in 0.0 s" and exited with 0, having moved nothing.

**Cause.** With fewer than five nodes staying, a node took the whole cluster for stopping. It judged that from a sample of 64, so a large cluster could be misjudged too. The exit code never depended on the outcome.

**Fix.** A node leaves before its grace ends only on one of two kinds of evidence (`node/care/hand_over.h`).

- The ledger names it for no work, file or shard, and its vote has moved. A vote may lapse if all nodes that stay vote already, and are a quorum.
- Every live node has given notice, no unlisted node answers that it stays or has lately fallen silent, and no job has nodes. The voters find that out, and go last.

Otherwise it logs what is left, and exits with 3.

**Options that were dropped.**

- Waiting for the vote in any case would make each restart in a cluster of five take 25 s, and fail.
- Exiting with 0 once the one or two nodes that stay have every file would hide that the ledger has lost its quorum.
- The first version took silent nodes for stopped, and an independent test lost the result again by pausing those that stayed. Waiting for every silent node would let a host that is long lost hold up each stop, so one counts for two minutes after it has left the roster.
- Letting each node read from the ledger that all are leaving fails for the last two voters, whose quorum has gone by then.

**Tests.** In `tests/test_preemption.py`: `test_three_nodes_of_seven_…`, `test_nodes_that_are_only_paused_…` and `test_nodes_that_take_the_quorum_with_them_…`. `HandOver.AVoteLapses…` has the rule.

**Cost.** A node of a cluster of five now moves its files when it is restarted. If a cluster is stopped host by host, each after the last has exited, the two nodes before the last cannot know that the rest will follow.
They use their whole grace and exit with 3. Nine nodes with a running job, told 0 to 1 s apart, all exited with 0 in eight stops of eight, 1 to 7 s after the last signal.
