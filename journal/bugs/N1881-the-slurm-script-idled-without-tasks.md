# N1881. The Slurm script idled after all its tasks were killed

Found by an independent reading of the fix of [N1691](N1691-srun-took-all-nodes-with-it.md), and then shown on the stand-ins for Slurm. A job without a command kept its hosts until its time limit, with no node on them.

**Cause.** With `srun` gone, only the tasks' notes tell of them, and a killed task writes none.

**Fix.** The script empties a note every second, and any task that finds it empty fills it. After 30 rounds without an answer the nodes count as gone: the backup gets one try, and the job is requeued with its data kept.

**Test.** `test_it_requeues_if_all_tasks_are_killed`.

**Cost.** Each task reads one more small file a second, and writes it if it is the first.
