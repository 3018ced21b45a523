# N1271. A task backed up a cluster that was yet to be restored

Found by an independent test of the Slurm script. Its host failed before the restore. A task of an array then went on from an empty backup, and a plain job never requeued.

## Cause

The task that took over did not know whether the cluster had served.

## Fix

It makes a backup only if `unsaved` says that the folders may have changes.

## Test

`test_a_task_backs_up_no_cluster_that_was_yet_to_be_restored`.

## Cost

The nodes' folders of that allocation stay.
