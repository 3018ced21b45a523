# L13. A copy of a local cluster ran on the original's folders

Found by the review of `6b9627d`, independently of the code.

## How it showed

`harrow up --dir COPY` succeeded, `down --dir COPY` stopped nothing, and removing the original removed the jobs that had been run "in the copy".

## Cause

`cluster.json` holds each node's command, with whole paths.

## Fix

The description is read relative to the folder in which it is found, and `up` writes it back so. Both clients take the token and `ca.pem` from that folder too.

## Test

`test_a_copied_cluster_runs_in_its_own_folder` in `tests/test_commands_lose_nothing.py`.

## Cost

None. A copy keeps the original's addresses, so `up` refuses it while the original is up.
