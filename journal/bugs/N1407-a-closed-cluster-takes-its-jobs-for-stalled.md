# N1407. A closed cluster takes its running jobs for stalled (open)

Found by an independent test of backups. After `harrow backup --close`, a job showed as `running` with no reason, its coordinators were deposed again and again, and once sound nodes were quarantined.
SIGTERM to all nodes took over 20 s, and with a grace of 10 s all exited with 3. Nothing was lost or wrong, and the jobs ended after `harrow reopen`.

**Cause.** Since [N1261](N1261-closed-cluster-showed-progress.md) the ledger refuses every write of progress, and the scheduler does not know why. A recalled gang cannot commit its save.

**Attempts.** None yet. The allocator should take back a closed cluster's nodes without a save, and give that as the reason.

**Test.** `test_a_job_that_a_closed_cluster_holds_up_says_so` is expected to fail.
