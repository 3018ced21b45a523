# L11. Cleaning up deleted what was not its own

Found by the review of `6b9627d`, independently of the code.

## How it showed

`harrow down` removed a `cluster.secret` and an `admin.token` that had been in the folder before `up`. And when a forked child exited, its parent's `LocalCluster` went, with all its results.

## Cause

`up` uses secrets that it finds, and `down` removed them by name. A child inherits the finalizer that runs `down`.

## Fix

`cluster.json` lists the files that `up` found, and `down` keeps those. It removes `ca.pem` only if `up` made one. The watcher of `--parent` leaves alone a later cluster in the same folder.
A `LocalCluster` is taken down only by the process that started it.

## Test

`test_down_keeps_the_secrets_that_up_found` and `test_a_forked_childs_exit_leaves_its_parents_cluster_alone` in `tests/test_commands_lose_nothing.py`.

## Cost

`cluster.json` has the new field `found_files`. In a folder from an earlier release, `down` leaves the two secrets.

Checked independently of the code: a later cluster in the folder of a `LocalCluster` was still taken down, which is N46.
