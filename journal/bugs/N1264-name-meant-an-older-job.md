# N1264. After a restore, a name gave an older job's value

Found by an independent test of backups. A corrected job of the same name had been submitted before the restore.

**Cause.** The newest job was that with the greatest id, and an id is its own ledger's revision.

**Fix.** A restore into a cluster that has jobs gives those that it adds an `origin`. Clients order by id within one origin, and by the time of acceptance between two. Time alone was rejected, since every cluster's order would then depend on its clocks.

**Test.** `tests/test_restore.py`.

**Cost.** One field. Earlier clients still go by the id.
