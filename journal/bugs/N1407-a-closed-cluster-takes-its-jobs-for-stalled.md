# N1407. A closed cluster took its running jobs for stalled

Found by an independent test of backups. After `harrow backup --close`, a job showed as `running` with no reason, its coordinators were deposed again and again, and once sound nodes were quarantined.
SIGTERM to all nodes took over 20 s, and with a grace of 10 s all exited with 3. Nothing was lost or wrong, and the jobs ended after `harrow reopen`.

**Cause.** Since [N1261](N1261-closed-cluster-showed-progress.md) the ledger refuses every write of progress, and the scheduler did not know why. A recalled gang could not commit its save.

**Fix.** The allocator reads whether the cluster is closed when it looks for commits. If so it lends nothing and deposes nobody, and takes a job's nodes back once that has been silent for 20 s, or any node is leaving.
A job's status reads the same key, so it has the reason at once.

Taking the nodes back at once would be simpler. But a backup that fails opens the cluster again, and a job that could not save for it would have lost its work for nothing.

At first a closure was read only every 2 s. An independent test showed that a notice just after `harrow reopen` then stopped gangs unsaved, so it is now read in every round while it lasts. The first test of that passed without the fix too; `ClosedCluster.IsSeenToBeOpenInTheVeryNextRound` does not.

**Tests.** `ClosedCluster` in the simulator. In `tests/test_last_backup.py`, `test_a_job_that_a_closed_cluster_holds_up_says_so` and `test_a_closed_cluster_stops_cleanly_and_blames_no_coordinator`.

**Cost.** One more key in each read of a status, and one read every 2 s while there are jobs. A job that was stopped so counts one recovery when the cluster is reopened.

**A second backup** within those 20 s at first waited until they were over, for a save that could not be committed. A backup of a closed cluster now waits for none: `test_a_backup_of_a_closed_cluster_waits_for_no_save`.
