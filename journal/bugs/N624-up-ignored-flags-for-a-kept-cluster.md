# N624. `up` ignored `--tls` and `--memory` for a kept cluster

Found by a tester.

## How it showed

After `down --keep-data`, `harrow up --dir DIR --tls` succeeded, and the cluster spoke plain HTTP. The same held for every flag that describes the nodes.

## Cause

Without `--nodes`, `up` runs the commands that the folder has kept, and never looked at those flags.

## Fix

A flag that differs from the kept commands is refused, before anything starts. One that agrees with them is accepted.

## Test

`test_up_refuses_flags_that_a_kept_cluster_would_not_get`, in `tests/test_commands_lose_nothing.py`.

## Cost

None.
