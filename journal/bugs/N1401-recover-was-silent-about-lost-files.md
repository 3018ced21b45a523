# N1401. `recover` exited with 0 though results were lost with the voters

Found by an independent test of the core. The disks of the four nodes that do not vote were full, so five results went to three voters each. The voters were wiped. `harrow recover` named no loss, and the jobs said `done`, but their results got 503 for good.

**Cause.** It compared only the ledger's keys with the counts, and never asked whether a job's files exist.

**Fix.** It asks the holders of every result, network and plan. It names the jobs that have no copy, and exits with 1.
At first it did not if three logs had survived, and an independent test then destroyed two voters and one other node.

Not chosen: refusing a result that only voters have room for. It is on three disks, which is all that the failure model asks, and `harrow doctor` reports it as misplaced. A cluster whose large disks are the voters' could otherwise finish no large job.
So the loss itself stays open, and `Archive.ButAResultIsStoredThoughOnlyVotersTakeIt` expects it.

**Tests.** `Archive.ARestoredJobWhoseResultWasOnlyOnTheVotersIsFoundOut`, and `test_voters_go_on_alone_after_a_node_has_noted_that_and_recover_then_says_so`.

**Cost.** One call for each 128 files, and 10 s more if one is lost.
