# U3. A test of backups raced with a repair

The test was wrong. It failed once in `make test` at `37f04efe`, and passed when run alone.

## How it showed

`test_a_backup_names_every_job_that_it_lacks` removes the files of 22 jobs, and expects `backup` to name them all. It once named fewer.

## Cause

The test removed a result's three copies one after another, while the cluster ran. The repairer looks several times a second. If it looks between the first removal and the third, it makes a new copy.

57 rounds on a busy machine did not show it. With a pause of 20 ms after each removal, one round of three did: the log has the repair, and the backup has the job's result, whole. So the backup was right not to name the job.

## Fix

The nodes stand still while the files are removed. The assertion is unchanged.
