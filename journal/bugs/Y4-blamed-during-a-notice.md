# Y4. A notice cost a job all its work, and the node exited with 0

All disks wrote 5 MB/s. During the save that a notice had asked for, a member reported that its disk crawled, and was blamed. The job went from step 197 to 0.

## Causes, and their fixes

| cause | fix |
|---|---|
| Dropping a slow member pays only if the gang would have gone on. A gang that saves for a notice ends anyway, and the blame only loses its work. | Such a gang is not broken for a slow disk, or for a member that the others wait for. The leaving node's grace bounds the wait. |
| The node took "no job has me" for "my job has saved". A gang that breaks frees its nodes too. | It follows its jobs' counts of losses in the ledger, and exits with 3 if one rises (`schedule/notice_cost.h`). |
| Real saves take 44 to 91 s, and the default grace was 25 s. | By default the grace lasts while a job saves or files move, up to 600 s (`cli/grace.h`). A grace that is set is kept exactly. |

## Options

For the exit code, the coordinator could have told each member how its gang ended. That misses a coordinator's own notice, and the answer is lost with a coordinator that stops first.
Comparing the checkpoint with the gang's step at the notice races with the status, which is up to a second old. The counts need no new message, and coordinators of format 8 keep them too.
Their price is that a loss from another failure of the same job, during the notice, also gives exit code 3.

For the grace, a fixed 600 s would make a node wait that long for a ledger that is gone. Waiting only while the list of duties shrinks would give up on one large shard.

The Slurm script keeps a grace of 0, since Slurm's SIGTERM ends etcd too. Its backup begins 600 s before the end, which is the same allowance.

## Measured

Ten nodes had disks of 5 MB/s, and a member got notice during a save of about 30 s. One run each:

| | exit code | after | the gang had reached | the next began at |
|---|---|---|---|---|
| before | 3 | 25 s | step 251 | step 163 |
| after, with the default grace | 0 | 40 s, and two saves | step 229 | step 229 |

The blame itself did not recur in those runs. The simulator shows it.

## Test

`KeptWork.ANoticeCostsNoWorkThoughAllDisksCrawl…` and `KeptWork.ANodeThatExitsWithZero…` (200 seeds each), and `Grace.*`.
