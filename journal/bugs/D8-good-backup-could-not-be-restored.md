# D8. A good backup could not be restored

Found by an independent test of backups. It was refused after an upgrade was taken back; or one large checkpoint kept out everything else; or five of eight equal jobs stayed paused on smaller nodes.

**Cause.** The head had the format of the node that wrote it. The first failure ended the restore. The first jobs that were added took the memory that fitting the others' plans needed.

**Fix.** The head has the cluster's format. Jobs are added by rising size; one that fails is left out and named, and its shards are removed. All plans are fitted before any job is added. A job that cannot run as it is, and whose plan no node has the free memory to read, is left out for a later run. Adding a job without its checkpoint was rejected, since a second restore could then never bring that back.

**Test.** `tests/test_mixed_releases.py`, and `tests/test_restore.py`.

**Cost.** A volume is read once for each size of job in it. A job whose checkpoint the disks cannot hold stays out until there is room.
