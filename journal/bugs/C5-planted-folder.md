# C5. Another user of the host got etcd's key by making the data folder first

Found by the review of `6b9627d`, independently of the code.

## How it showed

Under Slurm the folder's name in `/tmp` could be guessed. A user with no token made it first, with an empty `key.pem` of their own, and
then read and deleted a job in the ledger.

## Cause

The node ignored the failure of its `chmod`, and wrote the key into the file that it found. `harrow up` and `harrow certificates` likewise
wrote secrets in any folder, and adopted those that were there.

## Fix

`src/base/own_folder.h` walks a path, links included, and refuses it if any user could have made a part of it or could replace one. A folder that gets secrets
must be our own. A data folder that was open must hold nothing of another user's. etcd's key is always a new file. The Slurm script takes a name from `mktemp`.

## Test

`tests/test_own_folders.py`. Most of it needs root, to give files away.

## Cost

A node no longer starts in a folder that its user does not own, or below one that all may write in and that is not sticky. The refusal says what to do.

## Not taken

Refusing every folder on the way that is another user's, as ssh does, would turn away a project's shared space. Only names that anyone could have made are doubted.
