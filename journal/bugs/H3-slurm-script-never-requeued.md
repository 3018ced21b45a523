# H3. The Slurm script never requeued

Found by independent tests of the script, the last row by reading it.

| when | cause | fix |
|---|---|---|
| A node hangs | The script waited for all tasks without a limit. | A task kills its node after 5 s, and the script waits 12 s for the tasks. Backups and Slurm's commands have limits. A process that touches no file requeues the job 3 s before its end. |
| In the last task of a job array | Its id is also the array's, so `squeue` listed the siblings' steps. | It names itself `ARRAY_TASK`. Tasks are stopped by a note in the shared folder, and not through Slurm. Siblings no longer write to one `HARROW_BACKUP`. |
| The first host fails | Only the script could back up and requeue. | The script writes a pulse. When that stops, the tasks take over one after another. A false alarm costs a requeue, and no data. |
| The command ends during the backup | It was requeued and run again. | The job ends with the command's code. One that fails then is run again, since the closed cluster may be why. |

**Tests.** `tests/slurm/test_script.py`, and on a real Slurm the last two of `tests/slurm/trial.py`.

**Cost.** Each task reads two small shared files every second.

**A failed attempt.** The script first waited for its tasks by waiting for `srun`. After SIGTERM that ends before they do, so their folders stayed. They now say when they have finished.
