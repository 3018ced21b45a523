# A wide job that was passed

**A start out of turn can be taken back.** Once a job has waited two minutes and is first in the queue, the later jobs that passed it make way.

In [seed 16003](../measurements/soaks.md#what-the-soak-at-e4334f6-found) a job for four of seven mixed nodes waited nearly seven minutes for its first turn. Its record shows three causes.

1. While two nodes were down it could not run at all, so later jobs rightly started. When the nodes returned, those jobs had them.
2. Jobs passed it that were predicted to end in time, and then ran for over a minute. Their predicted ends in turn let others pass.
3. Admission counted nodes. It admitted the job for the four largest, while a job for one node kept the very largest.

| option | why not |
|---|---|
| Better predictions | They would do nothing about the first cause, and a host can always be more overloaded. |
| No passing once a job has waited long | The same. And a cluster would stand idle for as long as a wide job waits for a long one. |
| Take starts back as soon as the job is due, after 10 s at the least | Most jobs that pass end soon by themselves, and each that is stopped must then wait for the whole of the wide job. |
| **Take them back after two minutes** | Chosen. It needs no prediction, and no new constant. |

A job has *passed* another if it came later, started after that one was due, and would be behind it in the queue (`allocator/passing.h`). The last condition matters: without it,
an owner with an old backlog would keep stopping another owner's only job. The price is that the job which makes way can stand still for over 60 s.

Among mixed nodes, preemption now asks whether the nodes that would be left hold the job, and not only how many they are. Running jobs also give back
their surplus if that makes the difference.

**Backfilling used to stop while running jobs were past their predicted ends,** since the waiting job then seemed about to start. Such a job's remaining work is now
scaled by the pace that it has had. We first expected it to overrun by as much again, which made the expected start a quarter too late for a job that was visibly almost done.

**It costs a night nothing that we could measure.** We forecast the standard night on 128 slow nodes, where jobs wait for minutes, with a failure every minute and 16 seeds of failures. These are predictions.

| | the night, s | turnaround, median / 95th percentile, s | resumes | of which over 60 s |
|---|---|---|---|---|
| before | 968 | 446 / 796 | 227 | 3 |
| after | 963 | 448 / 818 | 237 | 3 |

Without failures it took 879 s before, and 863 s after. The late resumes were not looked into; that cluster is full, and keeps one spare.

## A struck job that was passed

In seed 20003 a job lost the largest of seven mixed nodes, and then needed all six others. It stood still for 86 s, while twelve jobs started. For the first 9 s an older job held a node,
so later jobs were let pass. After that it had the right to stop them all. But each was protected for its *stint*, ten times the cost of stopping it, which for one of them was 102 s.
And since jobs are stopped only if that makes room, all the stints had to be over at once, while further jobs kept passing. The mixed caps only made the job wide: equal nodes do the same.

**A recovery now waits for no stint.** Only a job that has been stopped before is left to run, for a tenth of its stint. Otherwise a job that retries every few seconds, as on full disks, could keep it from ever reading its checkpoint.
We did not forbid passing a struck job, which would idle its nodes for as long as an older job runs. Nor does it stop older jobs, which would only make another job stand still in its place.

Reading the code showed a second fault. A job that could run on smaller nodes than the waiting one was never stopped for it, even while it held a large node. What counts now is the nodes that it holds.
