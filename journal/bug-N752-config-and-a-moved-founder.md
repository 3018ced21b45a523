# N752. With `--config`, a command could act on the cluster to which a founder had moved

Found by a tester.

## How it showed

While attacking the fix of N742. The file's `voters` stay as they are, so one command in five went to the moved host: `result` printed the other cluster's number, `delete` removed its job, and `token revoke` revoked its token, all with exit code 0. The clusters shared their certificates.

## Cause

The command believed whichever address answered first.

## Fix

With `--config` it reads the cluster's name from the file's `data` folder, and says it in every request.

## Test

`test_commands_keep_to_the_cluster_of_the_files_data`.

## Cost

None. On a host that has no such folder the first answer is still believed, as it is for any address that a user gives. The guide says so.
