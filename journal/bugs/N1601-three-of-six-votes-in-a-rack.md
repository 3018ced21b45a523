# N1601. While a voter was replaced, one rack of three had three of six votes

Found by an independent test of the core. Three racks had three nodes each. A voter was drained, or died, and its rack was lost in the 0.2 s between its successor's promotion and its own removal. The ledger then waited for `harrow recover`.

**Cause.** Candidates were ranked by the voters that stay. So the predecessor's rack tied with the one that had a single voter, though the predecessor counts toward the quorum until it is removed.

**Fix.** Of such racks, and then of such hosts, one that would not get a third vote meanwhile comes first. A dead voter's place is read from its last registration.

**What is left.** If the third rack has only one node, the voters are 2+2+1, and etcd changes one vote at a time. Adding first gives 3+2+1, and removing first 2+1+1. Each has a rack without which there is no quorum, so no order helps a drain.
If the predecessor has died, removing it first would survive the rest of its rack. That was not built: a removal that a restart of the ledger overtakes is safe only for a node that succeeds itself, and would need a proof of its own.

**Tests.** `MembershipRulesTest.ASuccessorDoesNotMakeAThirdVote…`. `…ButItDoesIfNoOtherRackHasRoom` expects the failure that is left.

**Cost.** One scan of the nodes' records for each dead voter.
