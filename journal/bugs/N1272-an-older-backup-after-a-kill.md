# N1272. After a kill, a job with a command went on from an older backup

Found by an independent test of the Slurm script. An allocation was killed with no backup, and the next was on other hosts. A confirmed job was unknown there, and a revoked token worked. The script said that data was missing, and the old folders stayed.

## Cause

The script assumed that the command is the only client, and repeats everything. Nobody repeats a revocation, or another client's submission. Reading it for the same mistake gave three more cases:

- A backup that lacked a result's file served on other hosts ([N1270](N1270-went-on-from-a-partial-backup.md)).
- A new job with the killed one's `HARROW_BACKUP` restored that without a word, since the mark `unsaved` was in the old job's folder.
- If the backup had been removed, or the new host did not see it, the next allocation began empty.

## Fix

An allocation serves only from the last one's folders, or from a whole closing backup that no cluster has gone on from. Otherwise it exits with 1, and says how to reach the data or give it up.
Before a cluster opens, the backup's folder gets a mark too, which only that job's next whole backup removes.

Not chosen: going on if only the command has changed anything. The evidence would be on the hosts that are out of reach, and a command need not repeat its own revocations either.

## Tests

`test_no_allocation_goes_on_from_a_backup_that_lacks_what_was_confirmed` and `test_a_backup_that_lacks_a_file_does_not_stand_in_for_the_nodes_data`.

## Cost

A night that Slurm moves without time for a backup now ends, and waits for its owner. Two jobs cannot run on one `HARROW_BACKUP` at once; the second's backup was refused anyway.
