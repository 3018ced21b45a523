# V2b. The trial of rolling restarts, and of drains with two kills, on real processes under load

`python -m tests.test_voters_under_load` restarts every node in turn, or drains a voter and kills two at a step of its replacement. Three clients submit jobs meanwhile.
After each round five nodes must vote, a new job must run, and every job that was accepted must have its right result.

The clusters had six to eight nodes. Up to four of them shared four cores, on a host of 32 cores whose load average was between 90 and 460.

| kind | rounds | outcome |
|---|---|---|
| drains, seeds 4 and 5 | 33 + 17 | Passed. All 802 jobs were right. |
| restarts, seeds 111 and 121 | 10 + 10 | Passed. All 239 jobs were right. |
| restarts, seeds 1 and 3 | 25 + 25 | Every round passed, but both runs **failed** at their end: in each, one client had waited over 180 s for a job. Both jobs were done later. That client submitted no more, and the last check of all jobs was not reached. |
| drains, seed 2 | 17 | **Failed** in round 18: a submission was not served in 180 s. The logs show that the ledger kept its quorum and replaced its voters meanwhile. |

All three failures fell in the same few minutes, when the load average was about 400 and the nodes' calls timed out. That points to starvation, but no run on a quiet host has
confirmed it. No run lost a job, gave a wrong number or needed the operator. In those minutes followers also took the lead from nodes that were only starved, which cost an election each time.

## A second run

`--restarts 50 --drains 50` with seed 0, on four shared cores, with the fixes up to N25. The host's load average was between 800 and 1,500, and etcd's syncs in another cluster took over a second.
Round 1, a restart, passed in 63 s. The run **failed** in round 2: a client had no news of its job for 180 s, and its last error was that no voter had served in 5 s. The nodes' logs were not kept.

The kernel's accounts for 20 s of that run show starvation. The nodes' service threads ran for 0.9 s and waited for a processor for 138 s; etcd ran for 5 s and waited for 79 s.
That would explain the earlier three failures too, but does not prove it.

Two shorter runs followed, with the fix of N110 too, once the load average had fallen to about 80. Seed 0 made six restarts and six drains, and seed 2 five of each. Both passed, and all 376 jobs were right.

## A third run

`--restarts 50 --drains 50` with seed 0, at `683cd58`, on two cores. The host's load average was between 100 and 400. It **passed** in 37 minutes: all 2,533 jobs were right, and the longest round took 42 s.
