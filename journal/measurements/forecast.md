# Forecasting production, and what it showed

Production cannot be run here. [The capacity guide](../../docs/capacity.md) has the results, and how far the forecast is
from real runs. All figures here are its predictions. The guide's table of nights was made at 90ec151.

| option | |
|---|---|
| stretch the seeded simulator | It has an event for every message and a rate of steps for every job. Hours on 4,096 nodes would be some 10^8 events, and changes to it would touch the fault tests. Only reasoned about. |
| a formula for each job | It would not show what the scheduler decides, which was the point. Only reasoned about. |
| **the real allocator and coordinators in equal strides, with gangs that follow the cost model** | A night takes seconds to tens of seconds once it is planned. |

At first each simulator had its own clock and its own shell around the coordinator. They now share both (`schedule/simulation/shell.h`), and
differ only in how messages and transactions travel, and in their model of a gang. No seeded schedule and no forecast changed with that.

## Bad decisions that only this scale shows

| seen | cause | after the fix |
|---|---|---|
| 26 of 40 plans missed the 60 s. One asked for 392 nodes, and a larger one for 75. | The fewest nodes were found on the job's *share* of the cores, and at rounded rates. | 3 of 40 (4909795). The same commit added the limit of the one thread that restores. |
| 10 of 53 resumes were late, by up to 260 s. | The spares were kept from new jobs, but lent to growing ones. Taking one back needs a checkpoint of minutes. | 2 of 56 (323df50) |
| Faster disks gave checkpoints four times as large, and a longer night. | Places for a checkpoint were one disk write apart, which on fast disks is less than a row of a strip. | 98 minutes became 85, and none of 59 resumes was late (1d75b97). On 4,096 nodes, one night each, 18 became 21. |
| On slow links a job waited 47 minutes to resume. | To resume in time it had asked for nearly the whole cluster. | It now leaves a 32nd (7f2c394). **That is no cure:** in later nights on such links two jobs waited over 80 minutes. The cause is below. |

We guessed that idle nodes came from a gang's reluctance to grow, and halved the saving that it asks for. On 512 nodes
the night went from 5,452 to 5,398 s, less than between seeds; on 4,096, once, from 1,011 to 958. It was left as it is.

## An hour to resume

We guessed that the gang was at its fewest nodes with the spares used up, and meant to stop another job for it. The
loans of each round showed otherwise: in the nights that we read, there were nodes enough.

Five jobs had made way for a deep circuit of 406 nodes. A member of it failed, so for one round it held 405 and
counted as waiting. Jobs that had made way ranked equal with it, as *interrupted*, and their turn came first. They were
given its nodes, and it waited 82 minutes for them to end, with a minute of work left. Any full cluster could do
this; slow links only made the jobs long and wide enough.

Now a job that a failure struck goes before those that made way, and before one that was struck earlier and holds
nothing. Two tests in `Sharing` show it on nine nodes; both failed before. With the same plans and seeds, on 512 nodes
with a failure every 20 minutes:

| | nights | | late resumes | late though the plan had no warning | over an hour | worst, s | night, minutes |
|---|---|---|---|---|---|---|---|
| links of 2.5 GB/s | 30 | before | 36 of 277 | 18 | 10 | 5,234 | 202 |
| | | after | 22 of 276 | 2 | 0 | 280 | 200 |
| nominal rates | 15 | both | 1 of 55 | 1 | 0 | 76 | 86 |
| disks of 0.5 GB/s | 15 | both | 1 of 54 | 1 | 0 | 334 | 94 |

The search is bounded by time, so these are other plans than those above. On the slow links with a failure every five
minutes, 40 of 443 resumes were late, and the worst took 280 s. So stopping another job was not built.

## The night with earlier plans

The guide's first table of nights, from before [sweeps turned at the end of a row](../decisions/cheaper-plans.md). Each row is the median (and range) of 4 to 30 nights.

| nodes | a failure every | minutes | median turnaround | working | checkpointing | redone | idle |
|---|---|---|---|---|---|---|---|
| 512 | 3 h | 85 (85 to 87) | 19 min | 85% | 1.3% | 0.7% | 13% |
| 512 | 20 min | 86 (84 to 92) | 19 min | 83% | 1.4% | 3.2% | 12% |
| 4,096 | 3 h, so none | 21 | 10 min | 48% | 0.8% | 1.3% | 49% |
| 512, disks of 0.5 GB/s | 20 min | 94 (89 to 110) | 16 min | 79% | 1.2% | 4.0% | 15% |
| 512, links of 2.5 GB/s | 20 min | 200 (192 to 211) | 50 min | 84% | 2.9% | 6.1% | 6% |
| 512, cores twice as fast | 20 min | 61 (60 to 66) | 15 min | 85% | 1.8% | 2.2% | 11% |

At 1f2a86ef the nights on 512 nodes are as long, to within 4%, but the median turnaround is 34 minutes, not 19. We did not look for the cause.
In five nights each, no resume was late at the nominal rates (of 14) or on slow disks (of 19). On slow links 9 of 46 were, and the worst
took 325 s. The 17.6 TB strip now needs 175 nodes, not 164, and on disks of 0.5 GB/s 284, not 274. On 4,096 nodes the allocator's longest
round took 39 ms, and had taken 23 to 31.

## With checking and threads

At 90ec151 the night on 512 nodes takes 127 minutes, not 82. That is about the factor of 1.6 that the checking run now costs. The model also charges for threads that share a pass, and times
a checkpoint by its streams. We compared its constants with [the large runs](large-run.md), and changed none:

| | model | measured |
|---|---|---|
| the checking run, over the first | 0.6 | 0.59 |
| a restore's rate, over that of the link in a long exchange | 0.6 | about 0.6 on 16 machines, and 0.9 on 104 |
| a checkpoint until it counts, on 16 and on 104 machines, s | 42 and 56 | 44 to 69, and 80 to 91 |
| `strip --small` on five nodes of six threads, s | 4.4 | 3.6 |

The largest error is in the link's rate, which the survey of a large node finds up to half too low. That is for the survey to mend, and not for a factor in the model.

That [was done](overlap.md#predictions-and-time-left), and the forecast's `network_load` went from 1 to the 0.5 that machines of eight cores then measured. With the same plans, the night on 512 nodes takes 113 minutes, not 131.

## Not done

- Our first guess does happen, rarely. In the resume of 334 s one spare had failed, and the other was still with a
  chain of multiplies, recalled 150 s before. That gang could have been dismissed without a checkpoint.
- A job that lacks the nodes to resume in time should run on those that its memory needs, rather than wait.
- Young's rule is given a checkpoint's whole duration as its cost, though the gang stands still for a third of it. With
  a failure every five minutes, the largest job was struck ten times before its first checkpoint.

## What the forecast assumes

| it assumes | |
|---|---|
| The jobs | The families of [the standard night](../../bench/README.md), with tensors about 4,096 times as large: 3 × 10^18 flops and 8 PB of traffic. |
| A node | 256 GB, 64 cores of 40 GFlop/s, a link of 12.5 GB/s each way, and a disk of 3 GB/s. |
| Overlap | A second of traffic costs half a second of computing, as [measured on machines of 8 cores](../measurements/overlap.md#predictions-and-time-left). With no overlap the night is 15% longer. |
| Threads | They lose nothing where each has a block or a slice of its own. Where they [share one](../decisions/threads.md) they are 15% slower, and wait for each other after each pass. |
| Checking | Each job runs a second time. The model takes that to be as long as the first, or 0.6 as long if it is [a probe](../decisions/probing-by-default.md). We measured 0.6 to 0.9 for probes, and 1.5 for a circuit of plain gates. |
| Checkpoints | They move at 60% of the speed of the disk or the link, whichever is slower, and at no more than 1 GB/s for each stream. |
| Failures | A machine falls silent at random, and is back after 30 minutes. No checkpoint is lost with it. |
# Capacity: how much work a cluster can do
The allocator is no limit: its longest round for 4,096 nodes took 45 ms on a busy machine, and 139 ms on an overloaded one.

## Predictions beside measurements

| what ran | measured, s | predicted, s | error |
|---|---|---|---|
| [a norm of 39 GB](../measurements/overlap.md#predictions-and-time-left) on 5 machines of 8 cores | 83 | 75 | −10% |
| [`strip --plain`](../measurements/overlap.md#against-fe8854a) on 32 machines of 2 cores | 28 | 29 | +4% |
| `strip` there, twice | 49, 54 | 60 | +22%, +11% |
| *The rest are from before the survey of large nodes was mended:* | | | |
| `strip --small` on five nodes of six threads, on one host | 3.6 | 4.4 | +22% |
| [`strip`](../measurements/separate-machines.md#against-fe8854a) on 32 machines of 2 cores, checked | 94 | 109 | +16% |
| a norm of 348 GB on 16 machines of 8 cores, twice | 320, 325 | 478, 595 | +49%, +83% |
| a norm of 2.47 TB on 104 such machines | 580 | 963 | +66% |
| [160 checked jobs](../decisions/bulk-and-control.md#and-once-more) on 1,000 nodes, on 64 machines of 2 cores | 1,042 | 1,445 | +39% |
# Capacity: how much work a cluster can do
The times of the large norms leave out what their failures cost. They were faster than predicted because long exchanges reached up to twice the rate that the cluster had measured
in short ones. The survey now times long ones, but has not been tried on more than five large machines. Four [earlier nights](../measurements/night-on-machines.md) were predicted 3 to 27% too short. So **allow a factor of two either way for one job, and add 40% for a night.**

## The guide's table, renewed

Three failure seeds a row (two on 4,096 nodes, where nothing failed), at `1d8c6021`, planned with `--budget 3`. The guide's summary had said two and a half hours for 512 nodes. That was the table's 112 minutes with the margin of 40%, which it did not say.

| | minutes | before | turnaround, minutes | before | late resumes |
|---|---|---|---|---|---|
| 512, a failure every 3 h | 112, 112, 114 | 112 | 52 | 55 | 0 of 2 |
| every 20 min | 113, 113, 115 | 113 | 52 | 55 | 0 of 15 |
| 4,096 | 19, 19 | 24 | 10 | 12 | |
| `--disk-rate 0.5e9` | 120, 121, 129 | 123 | 41 | 29 | 0 of 17 |
| `--network-rate 2.5e9` | 242, 252, 256 | 231 | 78 | 67 | 0 of 39; 1 of 29 before |
| `--core-flops 80e9 --core-memory-rate 8e9` | 70, 71, 71 | 78, perhaps with the usual memory rate | 29 | 38 | 0 of 8 |

We did not look for the cause of the 9% more on slow links.
