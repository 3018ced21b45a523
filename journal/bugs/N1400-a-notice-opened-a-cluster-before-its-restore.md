# N1400. Slurm's notice opened a cluster before its restore, and its data was then deleted

Found by an independent test of the Slurm script. A requeued allocation was preempted while it restored. Clients got 404 for an accepted job, 401 for a valid token, and a second job for a key. The restore then failed, and the script deleted the jobs just accepted, and did not requeue.

**Cause.** After SIGTERM each task starts its node again, and that start lacked `--closed`. The script takes a cluster that it has not opened to hold nothing new.

**Fix.** Every start has `--closed`, which has no effect once the ledger has been opened. An allocation that gets its notice before it serves never opens, and requeues itself however its start ends.

**Test.** `test_a_notice_before_the_restore_opens_no_node_and_requeues_the_job`.

**Cost.** None.
