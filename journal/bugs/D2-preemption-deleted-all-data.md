# D2. When Slurm took the allocation away, the script deleted all data with no backup

Found by an independent test on a real Slurm: after preemption with a minute of grace there was neither a backup nor any node's folder.

**Cause.** A task deleted its folder unless a mark forbade it, and only the path of the time limit made that mark.

**Fix.** A task deletes its folder only if a note allows it, which is written when `backup --close` has exited with 0. Every end of an allocation goes that way, also the command's own:
a command that crashes has not saved its results. The folders are listed before their nodes start, since SIGKILL leaves no time for it later.

- Slurm's SIGTERM reaches every etcd, which was once taken to rule out a backup. Each task now starts its node again on the same folder, and the ledger restarts as after a power cut.
- If no backup succeeds, the next allocation starts on the kept folders if it has them. A cluster that serves others never goes on from an older state unless told to.
- Rejected: failing in that case with a command too. The command repeats its submissions, and many sites empty the scratch folder at a job's end, so that nothing would be gained. That was wrong: see [N1272](N1272-an-older-backup-after-a-kill.md).

**Tests.** `tests/slurm/test_script.py`, with stand-ins for Slurm's commands. `tests/slurm/trial.py` has preemption, `scontrol requeue` and `scancel` on a real Slurm.

**Cost.** Every job now leaves a backup in the shared folder, and takes the time to write it. If that fails, the nodes' folders stay.

**Limit.** A backup that needs longer than Slurm's grace and `KillWait` cannot finish. The data is then kept.
