# N1409. After an interrupted resumption, an allocation on the listed hosts did not start

Found by an independent test of the Slurm script. An allocation went on from four of six folders, gave a new host a vote, and was killed in its restore. The next had the first six hosts, waited for that voter, and exited with 1.

**Cause.** `unsaved` was rewritten only after the restore, and `recover` was run only if it listed a missing folder.

**Fix.** It is rewritten before a resumed cluster is reopened. `recover` is run whenever a resumed ledger has not started within 30 s.

**Test.** `test_a_backup_that_lacks_a_file_does_not_stand_in_for_the_nodes_data` checks the list. The whole sequence takes minutes, and is not in CI.

**Cost.** None.
