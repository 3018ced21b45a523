# N1885. The doctor found no fault in a ledger that lacked confirmed jobs

Found by an independent test of backups. A recovery had counted jobs as missing, and backups warned of it, but `harrow doctor` exited with 0.

**Cause.** It had no such check.

**Fix.** It asks a node for the comparison that a backup makes. A node of format 7 cannot tell, which is no finding.

**Test.** `test_the_archive_keeps_to_full_disks_off_the_voters_and_recover_fails_if_it_is_gone`.

**Cost.** If those jobs are gone for good, so that `backup --close` always exits with 1, the doctor does too, until the cluster is restored into a new one.
