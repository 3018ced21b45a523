# N1030. A paused job's shards were not rebuilt in time

Found by [the soak](../measurements/a-soak-of-539-faults.md), with seed 99101.

A job of four nodes was paused with a checkpoint at step 191. Three of its six holders were preempted and lost their disks: at 0, 16 and 44 s. It began again at step 0, and its answer was right.

No repair of its shards was logged in between, though another job's ended at 42 s. Why it took so long is not known: the cores were saturated, and a rebuild that is given up left no line in the log.
By the failure model the cluster was not yet repaired, so these were three failures at once. But the soak's driver cannot see shards, and strikes again as soon as voters and files are whole.

The slowness was not reproduced. But the repairer had three ways to lose or put off a rebuild, each with this symptom. [D10](D10-good-checkpoint-deleted-for-a-lost-one.md#finished-rebuilds-were-dropped) has their fixes and the test.
A rebuild that is given up is now logged.
