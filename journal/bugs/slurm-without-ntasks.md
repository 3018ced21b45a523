# The Slurm script stopped where `SLURM_NTASKS` is unset

Slurm 23.02.3 and 23.02.4 are reported to leave it unset if only `--ntasks-per-node` is given, and the script runs under `set -u`.

It needed the variable only to refuse fewer than five tasks. It now counts the lines with which the tasks introduce themselves. `test_the_slurm_script_counts_its_tasks_itself` checks that with a mock of `srun`; those releases were not run.
