# N1260. A requeued cluster served before its restore

Found by an independent test of backups. A client that was still trying got 404, 401, and a second job for its key. The restore then failed, and the script deleted the jobs just accepted.

**Cause.** On the same hosts, the next allocation has the same addresses and certificates. The script assumed that nobody reaches a cluster before it is announced.

**Fix.** Its nodes start with `--closed`, and answer 503 about jobs and users until `harrow reopen`.

**Test.** The first of `tests/slurm/test_script.py`.

**Cost.** None. A client that was connected to the last cluster keeps to that, and has to connect again.
