# H2. A node's format was taken for its cluster's

Found by independent tests of upgrades. `recover` during a rolling upgrade turned the old nodes away, and a node that first started on the next release could not go back.

**Cause.** The first node to register wrote its own format into the empty ledger, and a new folder was marked with it too.

**Fix.** A ledger that is being restored gets the highest format that a node remembers as active, and that does not rise until it is restored. A new folder is marked with the oldest format of any peer, and then follows the cluster.

**Test.** `tests/test_mixed_releases.py`, and `Registration.TheFormatStaysWhileARecoveredLedgerMayNotKnowAllNodes`.

**Cost.** None. If every old node is off throughout the recovery, the new ledger does not know of them, and they have to be upgraded before they join.
