# N1261. A closed cluster showed progress that its backup lacked

Found by an independent test of backups. After the requeue, the steps done had gone back.

**Cause.** Only transactions with a mark for the archive were fenced.

**Fix.** So are those that write progress, which sums and checkpoints go with.

**Test.** `tests/test_last_backup.py`.

**Cost.** What a closed cluster computes is not recorded until it is reopened.
