# N985. Python's exit removed a cluster that `down --keep-data` had kept

Found by following a lead that a tester had from reading.

## How it showed

A `LocalCluster` was stopped with `harrow down --keep-data`. When Python then ended normally, its jobs and results were removed. If Python was killed, they stayed.

## Cause

That command ends the process that watches the parent, but the hook at exit ran a plain `down` in any case.

## Fix

If the watching process has gone, the hook keeps the data. `close()`, and the end of a `with`, remove it as before.

## Test

`test_pythons_exit_removes_its_cluster_unless_the_data_was_to_be_kept`

## Cost

Such a folder is left for its user to remove.
