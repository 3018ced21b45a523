# N985. Python's exit removed a cluster that `down --keep-data` had kept

Found by following a lead that a tester had from reading.

## How it showed

A `LocalCluster` was stopped with `harrow down --keep-data`. When Python then ended normally, its jobs and results were removed. If Python was killed, they stayed.

## Cause

That command ends the process that watches the parent, but the hook at exit ran a plain `down` in any case.

## Fix

If the watching process has gone, the hook keeps the data. `close()`, and the end of a `with`, remove it as before.
A second tester found that the data still went if Python ended while its nodes were being stopped. `down --keep-data` now ends the watching process first.

## Test

`test_pythons_exit_removes_its_cluster_unless_the_data_was_to_be_kept` and `test_the_data_is_also_kept_if_python_ends_as_soon_as_a_node_has_stopped`

## Cost

Such a folder is left for its user to remove.
