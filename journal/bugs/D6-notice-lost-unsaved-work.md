# D6. SIGTERM lost unsaved work, with most of the grace unused

Found by independent tests of stopping and of stalls.

| how it showed | cause | fix |
|---|---|---|
| All nodes got the signal a moment apart, and the job lost its steps. | Idle voters waited only for gangs that were recalled already, and took the ledger with them. | Voters stay until no job has nodes. Once fewer than three nodes stay, the allocator recalls every gang, since the ledger will not outlast the grace. |
| A member whose links to the ledger were cut for 6 s left unsaved. | It gave up after 3 s of errors, which is less than one failed call. | That limit is gone. It tries until its grace ends. |
| By the code: a node with no lease moved nothing, and one that registered again lost its mark. | Notice was given once. | It waits for a lease, and gives notice under each. |
| By the code: a range that ended while all nodes stopped could not store a large sum. | Sums went only to nodes that stay. | They go to the voters then, as shards do. |

Without a ledger, a node now leaves early only if it holds nothing, or if every node of its roster has stopped or says that it is leaving. [D3](D3-notice-to-three-of-seven.md) has the rest of the rule.

**Tests.** In `tests/test_preemption.py`: `test_idle_voters_that_are_told_first_…` and `test_a_node_that_is_told_while_it_has_no_lease_…`. Also `Allocate.EveryGangIsRecalledOnceTooFewNodesStayForTheLedger`
and `Restoring.ASumGoesToTheVotersWhileAllNodesAreLeaving`.

**Cost.** A node that is stopped while the ledger is down, and other nodes stay, takes its whole grace and exits with 3. SIGINT still stops it at once.
