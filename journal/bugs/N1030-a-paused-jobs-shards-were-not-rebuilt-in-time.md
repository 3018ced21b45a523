# N1030. A paused job's shards were not rebuilt in time

Found by [the soak](../measurements/a-soak-of-539-faults.md), with seed 99101. Open.

A job of four nodes was paused with a checkpoint at step 191. Three of its six holders were preempted and lost their disks: at 0, 16 and 44 s. It began again at step 0, and its answer was right.

No repair of its shards was logged in between, though another job's ended at 42 s. Why it took so long is not known: the cores were saturated, and a rebuild that is given up leaves no line in the log.
By the failure model the cluster was not yet repaired, so these were three failures at once. But the soak's driver cannot see shards, and strikes again as soon as voters and files are whole.

There is no test, since the slowness was not reproduced. A paused job's repair on an idle host is tested in `tests/test_care.py`. The next step is to show unprotected checkpoints in a job's status.
