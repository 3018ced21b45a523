# N1880. A Slurm job exited with 0, though it had made no backup

Found by an independent reading of the script, and then shown on the stand-ins for Slurm. The command succeeded, and the allocation was killed during the backup. The next had other hosts, said that it could not reach the data, and exited with 0. So did a job whose backup failed outright.

**Cause.** Every way out took the command's code. The refusal also removed the file `ended`, so a further requeue ran the command again.

**Fix.** While `unsaved` is there, 0 becomes 1. An allocation that owes a backup keeps `ended` until it has made it.

**Tests.** `test_a_job_fails_for_as_long_as_it_cannot_make_the_backup_that_it_owes` and `test_a_job_fails_and_its_data_stays_if_it_cannot_be_backed_up`.

**Cost.** A job whose `HARROW_BACKUP` cannot be written now fails, even if it only meant to start from it.
