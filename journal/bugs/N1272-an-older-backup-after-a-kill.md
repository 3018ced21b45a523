# N1272. After a kill, a job with a command goes on from an older backup (open)

Found by an independent test of the Slurm script. An allocation was killed with no backup, and the next was on other hosts. A confirmed job was unknown there, and a revoked token worked. The script said that data was missing, and the old folders stayed.

## Cause

The script assumes that the command is the only client, and repeats everything. Nobody repeats a revocation, or another client's submission.

## Attempts

None yet. Exiting, as a job without a command does, would be sound, but would end every night that Slurm moves without notice. The script needs evidence that only the command has changed anything.

## Test

`test_no_allocation_goes_on_from_a_backup_that_lacks_what_was_confirmed` is expected to fail.
