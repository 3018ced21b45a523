# N1267. A backup named at most 20 of the jobs that it lacked

Found by an independent test of backups. It did not say that there were more.

**Cause.** There was a warning for each job, and a limit on warnings.

**Fix.** There is one for each kind of trouble, with some 12,000 names and the number of any further ones.

**Test.** `tests/test_restore.py`.

**Cost.** None.
