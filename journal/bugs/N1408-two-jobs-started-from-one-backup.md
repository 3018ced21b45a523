# N1408. Two Slurm jobs that started together both went on from one backup

Found by an independent test of [N1272](N1272-an-older-backup-after-a-kill.md)'s fix. One revoked a token and was killed. The other ended well and removed the mark, so a third job served that token again.

**Cause.** The mark was checked before the start, and written after the restore, over any other job's.

**Fix.** It is created exclusively. The job also exits if the backup has been replaced in between.

**Test.** `test_a_job_does_not_serve_if_another_has_gone_on_from_its_backup_meanwhile`.

**Cost.** None.
