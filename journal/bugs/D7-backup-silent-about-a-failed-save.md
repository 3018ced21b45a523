# D7. A backup was silent about a save that failed

Found by an independent test of backups. With full disks it had no checkpoint, gave no warning, and exited with 0.

**Cause.** The coordinator answered "saved, or failed to".

**Fix.** It compares the committed checkpoint with the step that each gang had when it was asked, and answers with an error if that is behind. The backup names the job. A node of format 7 takes the error for "not yet", and warns when its time is up.

**Test.** `SavingForABackup.ASaveThatFailsIsNotCalledSaved`, and `tests/test_restore.py`.

**Cost.** None.
