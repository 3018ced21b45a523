# N1690. After its command had ended, a requeued Slurm job skipped the backup that it owed

Found by an independent reading of the Slurm script, and then shown by its test. The allocation was killed during the backup that follows the command. The next had the same hosts, but exited at once with the command's code. The jobs stayed only in the hosts' scratch folders.

**Cause.** The file `ended` was taken to mean that all was done, though `unsaved` was there too.

**Fix.** With both, the allocation starts the nodes on their folders, makes the backup, and exits with that code. If it cannot reach them, it says how to go on from them.

**Test.** `test_a_backup_that_was_cut_short_after_the_commands_end_is_made_in_the_next_allocation`.

**Cost.** That allocation takes as long as a start and a backup.
