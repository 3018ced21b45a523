# N752. With `--config`, a command could act on the cluster to which a founder had moved

Found by a tester.

## How it showed

While attacking the fix of N742. The file's `voters` stay as they are, so one command in five went to the moved host: `result` printed the other cluster's number, `delete` removed its job, and `token revoke` revoked its token, all with exit code 0. The clusters shared their certificates.

## Cause

The command believed whichever address answered first.

## Fix

With `--config` it reads the cluster's name from the file's `data` folder, and says it in every request.
That alone left the tester's case, whose file names no folder. So failing that, a command with TLS and several addresses first asks up to seven of them, and keeps to the cluster that most of the answers name. A tie is refused.
At first a node told its cluster only if the ledger served, so a second tester still reached the other cluster during a restart. The name now comes from a refusal, which needs no ledger. That case has only the tester's script.

## Test

`test_commands_keep_to_the_cluster_of_the_files_data` and `test_or_else_to_that_of_most_of_their_addresses`.

## Cost

Such a command makes up to seven small requests first, and waits 2 s if half of those nodes are silent. The Python client, which reads no such file, still believes the first of the addresses that it is given.

## What is left

If all the other addresses are off, the moved host is still believed. That looks just like a cluster whose founders have retired, and of whose `contacts` one is left, which must be served. `test_even_if_those_are_all_off` expects this failure.
