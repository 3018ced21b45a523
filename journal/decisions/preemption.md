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

## Figures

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
and it then saved once, at 163. **So the target of 40% without notice was missed in every run.** It has not been tried on a host where a save takes a second or two.
