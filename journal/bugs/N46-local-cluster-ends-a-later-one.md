# N46. A `LocalCluster` took down a later cluster in its folder

Found by a developer, while fixing or checking other bugs.

## How it showed

A `LocalCluster(directory=D)` was ended with `harrow down`, and another was started in D. Closing the first object, as Python's exit does, removed the second with all its results.

## Cause

L11's fix taught the watcher of `--parent` to tell a later cluster from its own, but not the object.

## Fix

The object compares the folder's first address with its own, as the watcher does.

## Test

`test_a_local_cluster_leaves_alone_a_later_one_in_its_folder` in `tests/test_commands_lose_nothing.py`.

## Cost

None.
