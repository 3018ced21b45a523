# N1270. The next allocation went on from a backup that lacked a result

Found by an independent test of the Slurm script. The holders of a result were paused during the last backup. The next allocation had the same hosts, but ignored their folders.

## Cause

A backup that had every change counted as saving those folders, though it lacked a file.

## Fix

Only a whole backup does. A partial one still served if the folders were out of reach, until [N1272](N1272-an-older-backup-after-a-kill.md).

## Test

`test_a_backup_that_lacks_a_file_does_not_stand_in_for_the_nodes_data`.

## Cost

None.
