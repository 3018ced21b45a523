# Preemption

## The problem

With one of 30 nodes replaced every 20 s, a job kept 6% of its pace and saved nothing in 100 s. SIGTERM saved nothing, the interval assumed a failure an hour, and each new gang began its clock afresh.

## With notice

SIGTERM starts a drain whose mark ends with the process. A drain already moves a gang's place, a coordinator, shards, copies, offices and a vote, so no second protocol was built. On top of it:

- The gang saves at its next place, sends the leaving member no shards, and computes no further meanwhile, since that work would be thrown away.
- The repairer leaves the old checkpoint alone. At first it rebuilt 8 of its 12 captures while the gang was saving the new one on the same disk.
- If all nodes leave, the voters stay until every gang has saved, and take the shards of small gangs. Six nodes stopped in 1.5 s with a fresh checkpoint.
- `harrow down` sends SIGINT, which stops a node at once, as SIGTERM did.

Four of nine nodes, three of them voters, handed over together in 5 s, and in 13 s on a starved host. Votes move one at a time.

## Without notice

Young's rule takes the shortest of three times between failures: the job's over its life, the job's since its gangs began to break, and the cluster's for a gang of that size.
The cluster's rate is the highest over any stretch that ends now, so it needs no window.

Wrong guesses:

- **Counting all lost time towards the next save.** A new gang then saved 13 steps after it had resumed, at a cost of 6 s, and its next save came too late. Failures have no memory, so the best interval now only shrinks by
  `best / (best + lost)`. A fixed interval does count it all, down to that.
- **Starting the clock before the restore.** Restoring adds no unsaved work.
- **The job's lifetime and the cluster's rate alone.** With all victims in one gang of 13, after a calm, they gave 16 s between saves for a failure every 20 s, and the job kept 2%.

## The first figures

`python -m bench.preemption`, on 30 nodes and three cores. Every victim is in the job's gang.

| checkpoint | load | steps a second in the calm | a save | pace with 10 s of notice | with none | code |
|---|---|---|---|---|---|---|
| width 11 | 450 | 17 | 6 to 8 s | 55% | 25% | the first form |
| width 11 | 110 to 300 | 91 | 1 to 2 s | 70% | 2% | before the third wrong guess was mended |
| width 12, 1 GiB | 100 to 570 | 30, then 8 and 10 | 2 to 7 s | 29% | none | all but the repairer's change |

Compilers shared those cores at the priority of computing, and the calm pace varied fourfold within a run. So these show mechanisms, and not the targets of 70% and 40%.
Where a save and a restore take half of the time between failures, no interval helps.

A due checkpoint now waits up to 3 s for a place that is half as wide. That gained nothing here: this plan has no valleys, since it restores quickly, so all its places hold 1 GiB where a row's end holds 256 MiB.
Planning a few valleys in every long job would make each save, restore and repair four times smaller, for a pass each.
The commit "Give the plans of all clusters their valleys" does that for every job. It was reverted unmeasured, since it changes every lattice of the night.

One more pair of runs had a lattice of width 12 on a gang of all 30 nodes, on three saturated cores, at only 2.4 steps a second. Each had three victims in 60 s, none of them a voter.
With SIGTERM, and no limit on the notice, the job kept 101% of the pace of a 15 s calm, which had saves of its own. With SIGKILL its net progress was 0%: the first kill took it from step 187 back to 139,
and it then saved once, at 163. So the target of 40% without notice was missed in all of those runs.

## The two causes

The logs of a gang of 12 on four hardware threads showed them. No failure took long to notice: a new gang had formed within 0.2 s.

1. **Every checkpoint was taken at the tensor's widest.** Saving 1 GiB took 2 to 4 s, and restoring it 2 s, of the 20 s between failures. One save in each gap is all that fits, which keeps about 40% at best.
2. **The first kill undid the whole calm before it,** since a job that has seen no failure saves every one or two minutes. That was the "0%": a short stream earns no more than its first victim takes. The benchmark now also gives the *steady* pace, without that loss.

| change, each on top of the last | with 10 s of notice | with none | steady, with none | stream |
|---|---|---|---|---|
| as it was | 71% | 24% | | 60 s, no notice first |
| a valley in every phase | | 41% | | the same |
| **a valley in every fourth phase** instead | 85% | 30% | 61% | 100 s, notice first |
| **ten notices count as one loss** | 72% | 47% | 52% | the same, at a load of 200 |
| the same | | 52% | 77% | 100 s, no notice alone; the answer was right to 6e-14 |

These are single runs, at loads of 30 to 200, and the calm pace moved by up to 40% within one. Each stream is compared with the faster calm beside it. Every victim is in the gang of 12 or 13, which is 2.4 times what a tenth of 30 nodes a minute would give it.

- **Valleys** make a checkpoint a quarter of the size. A save takes 0.3 to 1.2 s, and a hand-over 1.2 to 5.7 s, most of it the wait for the valley.
  One in every phase cost 5% of the processor time: 76.9 s against 73.0 s, for two clusters side by side on the same cores. So they are at least four phases and 2 s apart, which should cost about 1.3%,
  and only in stems of over 10 s and 128 MiB. They add 0.5 MiB to the memory bound, which raised this job's fewest nodes from 12 to 13 in most runs.
- Cutting a phase only when a checkpoint is due would cost nothing in a calm. It was not built, since a result's last bits would then depend on when it was saved.
- **Notices** cost no work, and used to count for nothing. But where nodes are being taken back, some notice will be missing. With them the first kill lost 11 s of work instead of 38. That gains nothing where the first loss comes unannounced.
- Taking the cluster's age for the time between failures would bound that first loss too. It was rejected by arithmetic: it would cost a job of 100 s on a new cluster 12%.

## A night through five kills and a lost rack

`bench/run night --crowd --racks 12`, with `--kills 5 --lose-rack` and with `--kills 0`: 512 nodes on 32 cores of an EPYC, seed 96001, once each. The host was busier during the first.

| | seconds | right | 95% of quick jobs within | TFlop | the sweep |
|---|---|---|---|---|---|
| five kills, and a rack of 43 | 258.9 | 340 of 340 | 3.3 s | 155.9 | 65 s |
| no fault | 217.9 | 340 of 340 | 2.6 s | 148.1 | 43 s |

That is 1.19 times, against a target of 1.25. The rack stopped only one job, since gangs keep to few racks. The six jobs that were struck had saved next to nothing, and doing their work again was 5% of the night's.

## When a gang saves, in detail

Unless the nodes are started with `--checkpoint-seconds`, the interval follows Young's formula, sqrt(2 × cost × mean time between failures).
That time is the job's own, or follows from the nodes that the cluster has lately lost, whichever is shorter. Ten that gave notice count as one. Time that broken gangs have lost counts towards the next checkpoint.
The cost is measured; at first a member is assumed to save 200 MB/s, and a host at most 800. The time between failures is taken to be an hour until the job has seen one.

A checkpoint that is due waits for [a place that the plan has marked](../../docs/engine.md#checkpoints), but only for one more interval, or a second if that is longer. It is then taken after
any operation, provided that it is no larger than at some marked place, or than 256 MiB for each of the job's fewest nodes. A long operation has such places [within it](../../docs/engine.md#within-a-long-operation).
A large one waits up to 5 s for a *valley*, where the tensor is far smaller; long jobs are planned with some.
A larger checkpoint is taken within an operation too, once the unsaved work is as long as saving is assumed to take, and if the disks then have room for another. Saving has a higher priority than computing, and is abandoned when its range ends.
So that slow saves do not starve the work, one that took over half a second is followed by a rest three times as long. That rest is at most an eighth of the gang's time at its range, and ends 7 s after the save began; but after two slow saves in a row it may last a quarter of the quicker one's time.

**Nodes that share a disk take turns,** through two queues in `/dev/shm` (`store/disk_queue.h`). Each admits as many bytes as the disk has lately finished in a set time.
Members send about 2 s of captures at once, and holders write about 50 ms of shards at once. So a save goes at the disk's speed, and the ledger's writes get through beside it.
On a disk of under 250 MB/s, a gang waits for members that are queued, and that time is added to the interval, since it adds no unsaved work. Containers that share a disk should share `/dev/shm` too.
