# X6. The Slurm script shared its variables with the command, and trusted inherited ones

With `sbatch --export ALL,step=0.05` the command saw `step=228`, a process id. A job that an array's task had submitted requeued its parent. An inherited `SLURM_MEM_PER_CPU` or `SLURM_LABELIO` stopped the start.

## Cause

One environment served the script, `srun` and the command. And Slurm sets most of its variables only where they apply, so a job keeps its parent's in all other places.

## Fix

- The command gets the entries of `/proc/$$/environ`, which the shell never changes, and the three of the cluster.
- The script unsets all names without capitals. An inherited `stopped` would have ended every node.
- Slurm's commands get a short list of variables that Slurm always sets anew. The array, the restarts and the number of tasks come from `squeue`.

## Options that lost

| option | why not |
|---|---|
| Rename the script's variables | It leaves the exported functions and the shell's options in the command's environment. |
| Unset the variables that are known to harm | `srun` reads dozens, and each release adds some. |
| `env -i NAME=VALUE... COMMAND` | Every user can read those arguments, secrets included. It also takes a command such as `h=0.5/run` for an entry. `env -S` reads them from variables instead, which needs coreutils 8.30. |
| Read all from `scontrol show job` | Built first. Its line has the user's job name before most fields, so `squeue` is safer. It is now asked only which of two memory variables is the job's. |

## Cost

For `-N 3 -n 5 --ntasks-per-node 2`, Slurm 22.05 allocates and records six tasks, but sets `SLURM_NTASKS=5`. That cannot be told from an inherited value, so six nodes start.

## Test

`test_the_command_gets_what_was_submitted_and_the_script_heeds_none_of_it` in `tests/slurm/test_script.py`, and on a real Slurm `test_a_job_from_a_step_of_an_arrays_task_is_its_own` in `tests/slurm/trial.py`.
