# G5. A backup whose files anyone might write was restored

Found by an independent test of backups. Its tokens were added.

**Cause.** Only the folders above the head were checked.

**Fix.** The head and every file are checked, with the folders on their way.

**Test.** `tests/test_restore.py`.

**Cost.** Some calls of `stat` for each file.
