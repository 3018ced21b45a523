# N1691. When `srun` was ended, it killed all nodes, and no backup was made

Found by the trial of a failed first host on a real Slurm, which failed once under load. The job stayed `RUNNING` with no node, and with no backup. The nodes' folders were kept.

**Cause.** `srun` runs on the first host, and has two ways to kill the tasks of all hosts. It does so on SIGTERM, and it has a child that does so when `srun` dies. The trial kills `srun` just before that child.

| fault, on Slurm 22.05 | before the fix |
|---|---|
| The host's processes are killed by one command. | Backed up, but for that one time. |
| They are killed 10 ms apart. | No backup. |
| They are all stopped, and then killed 10 ms apart. | No backup: their process group is orphaned, so the kernel sends it SIGHUP and SIGCONT. |
| `srun` alone is killed, as for lack of memory. | No backup. |
| SIGTERM reaches `srun`, by `scancel --full --signal TERM`. A host's shutdown sends it too. | No backup. |
| The script alone is killed. | Backed up. |

So real faults do the same, and the trial keeps its fault.

**Fix.** Once the nodes have started, and before the cluster serves, the script kills that child and then `srun`. The tasks go on, as after a failure of that host. They were already watched and stopped by notes, and Slurm still ends them with the job.

Not chosen: starting the tasks again. That needs the script and its host.

**Tests.** In `tests/slurm/trial.py`, `test_the_other_hosts_outlive_a_first_whose_processes_die_one_by_one` and `test_a_job_that_a_signal_ends_leaves_a_backup`. They need a real `srun`, so they are not in CI.

**Cost.** What a task's shell prints from then on does not reach the job's output. The nodes have their logs.

**Wrappers.** At first the script killed only processes whose program was the `srun` on the PATH, and so none if that was a site's wrapper script. It now kills all that its `srun` command has started, children first, but for the tasks' shells.
`test_sigterm_is_followed_by_a_backup_though_srun_is_a_wrapper` shows that on the stand-ins. A wrapper no longer gets to do what it would after `srun`.
