# N1266. A second backup dropped a deletion that only the folder had

Found by an independent test of backups. A later restore revived the job.

**Cause.** The folder's item was kept only if it had files.

**Fix.** A deletion or a cancellation is kept too, with a warning. A case of `merging.test.cc` had required the opposite. Refusing the backup instead would endanger all other jobs.

**Test.** `tests/test_restore.py`.

**Cost.** None.
