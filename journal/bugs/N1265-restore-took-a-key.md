# N1265. A restore took the idempotency key of a job that was accepted while it ran

Found by an independent test of backups. One key gave two jobs.

**Cause.** Keys were checked only at the start.

**Fix.** They are conditions of the transaction that adds the job. If one has been taken, the backup's job is left out and named.

**Test.** `tests/test_restore.py`.

**Cost.** One read for each transaction.
