# M9. Backups went wrong for a job that had changed its plan

Fixed. Found by two independent tests of backups at `37f04efe`.

## How it showed

1. A job was backed up, went on in wide arithmetic, and then lost the three disks with its new plan. `restore` exited with 0 and named no job, and the job stayed paused.
2. With two clusters on one folder, `backup --close` kept a state of 0% in place of one of 41%.
3. A backup of format 7 was restored, and its job was planned again, as it must be. `backup --close` to the same folder kept format 7's worthless work, and dropped the new.

## Cause

1. A restore asked for the files that the *backup* has, and not for those that the cluster's job needs.
2. Two states were ranked by the number of plans that each had had. That says nothing across clusters, nor for a job that has begun again.
3. For a job with no stored submission that number did not rise at all, so the steps of two different plans were compared.

## Fix

A restore asks for every file that the cluster's job has got since the backup: a plan, its leaves, or its result. If no live node has one, it names the job, says that another cluster can go on from the backup, and exits with 1.
It does not put the job back under its old plan: the holders may merely be off, and the job's progress would go back.

`outlasts` now ranks two unfinished states in this order:

1. The one that has given up more plans which could not give the answer, after a doubt or an upgrade.
2. Under one plan, the one with more sums, and then with more saved steps.
3. Under two plans, the cluster's, unless the folder's has both done a greater share and less work left.

The least time left alone was considered for the third. But the two plans may have been timed on different clusters, and a restore's target is unknown. A cheap plan at 0% would then displace the 41% that a closing cluster has confirmed.

## Tests

`test_a_restore_names_a_job_that_has_lost_a_file_which_is_newer_than_the_backup`, `Merging.OfTwoPlansTheFolderKeepsOneThatIsFurtherAndHasLessLeft`, `Merging.ButFirstOfAllOneThatCanGiveTheAnswer`, `Merging.WhichAPlanOfAnOlderReleaseThatWasGivenUpCannot`.

## Cost

A restore asks the holders of a few more files, only for jobs that have moved on since the backup.
