# N1406. With a failed voter, Slurm's notice was followed by no backup

Found by an independent test of the Slurm script. One of five hosts failed, and the allocation was preempted a minute later. The backup got no answer in all its grace, so the next allocation, on other hosts, had nothing to go on from.

**Cause.** SIGTERM ends every etcd, and a ledger restarts only with all its voters. Among five nodes, a dead voter has no successor.

**Fix.** If some tasks have not restarted their nodes within 6 s, and the cluster may lose that many, the script runs `harrow recover` before the backup. If that reports a doubt, it makes no backup, and the folders stay.

**Test.** `test_a_notice_is_followed_by_a_backup_though_a_voters_host_has_failed`.

**Cost.** Such a backup begins some 20 s into the grace. With a failed host that did not vote, it begins up to 6 s later.
