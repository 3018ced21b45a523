# Faults on separate machines

[A soak's](soaks.md) nodes share a clock, and their disks are in memory, so it cannot show a missing fsync or a trust in clocks.
So the same recorder (`--load 2`) and checker ran on 9 two-core virtual machines, with the clients on a tenth.
Each node had 64 MiB, one compute thread and a checkpoint every 0.7 s. A power loss there kills the node and
drops its unsynced writes. These are all the runs, each on a fresh cluster; the last four were larger.

| commit | seed | minutes | faults | jobs | violations |
|---|---|---|---|---|---|
| 4933507 | 1 | 10 | 17 | 814 | none |
| d0362d4 | 2 | 9 | 14 | 589 | none |
| 88136ab | 3 | 5 | 7 | 188 | none |
| 4bdef0a | 4 | 17 | 17 | 900 | none |
| c74221f | 5 | 17 | 17 | 732 | none |
| 758ce42 | 6 | 14 | 15 | 679 | none |
| 4c881ef | 7 | 14 | 13 | 798 | one, with 14 machines away |
| ea2b036 | 8 | 13 | 13 | 704 | one, with 14 machines away |
| e4334f6 | 9 | 22 | 16 | 1,020 | two runs without a checkpoint; ten reports from a late fault log |
| **5f488ce** | **10** | **26** | **15** | **1,377** | **none** |

## The tenth run

This had the ninth's machines, clients and checks, with 37 jobs of `night --small`, and was checked independently of the code. Of the jobs, 307 were the night's, and 89 gave environments.
Strikes on a few machines waited up to 12 s for a victim to be in a gang with a checkpoint, and eight of ten found one. *Repaired* does not count copies, and takes 2 s to confirm.

| fault | count | | to repaired, s |
|---|---|---|---|
| Power loss on all machines | 4 | Three came just after an acceptance, and one during the restart from the second. | 7 to 20, once power returned |
| Two voters' disks wiped during such a loss | 1 | | 7 |
| Power loss on two machines | 3 | For 76 s each. The last two pairs were voters, and the very last came after two others had been destroyed. | 8, 21; not measured for the last |
| Two machines cut off, unheard, deaf, or paused | 4 | For 76 s each. | 4 to 25 |
| Two disks capped | 1 | 20 operations and 2 MiB a second, for 76 s. | 31 |
| Six machines cut from the other ten | 1 | For 71 s. | 4, once healed |
| Two voters destroyed | 1 | For good. | 32 |

Through seven of these, the clocks of five machines were 7 minutes ahead and those of five behind. That is not in the fault log, so it excused nothing.

Within the model, a strike met a running job 15 times, and it resumed in 12.7 s at the median and 16.8 s at worst. Timed for each run apart, the worst was 24.0 s, and 59.3 s after a general power loss,
for a checking run whose job's first run had gone on. Every answer was within 1.3e-12, no node crashed, and none was seen above 249.0 of its 256 MiB. Two runs lost their checkpoints, to the partition of six.
None of the 58 split circuits was struck. The destroyed machines' last 10 s or so of memory samples went with them.

Before it, a rehearsal at 1e651a6 on seven one-core machines had two faults under 55 jobs, and [one run without a checkpoint](soaks.md#what-the-soak-at-5f488ce-found).

## The ninth run

This one had 16 machines, each a node of 256 MiB and two threads, with TLS and a checkpoint every 2 s. It was checked independently of the code. It had the varied trials' clients
and the second owner, and three more took turns through 36 jobs of `night --small`. Of the jobs, 276 were the night's, and 59 gave environments. The checks were the night's, and
for the first time here included `long_jobs_take_checkpoints`. Most strikes waited up to 6 s for a victim to be in a gang with a checkpoint. *Repaired* does not count copies, and takes 2 s to confirm.

| fault | count | | to repaired, s |
|---|---|---|---|
| Power loss on all machines | 4 | Three came just after an acceptance, and one during the restart from the second. | 12 to 26, once power returned |
| Two voters' disks wiped during such a loss | 1 | | 15 |
| Power loss on one or two machines | 4 | For 77 to 93 s. The last pair were voters, after two others had been destroyed. | 3 to 14; not measured for the last |
| Two machines cut off, unheard, or paused | 3 | For 78 s each. | 14 to 17 |
| Two disks capped | 1 | 20 operations and 2 MiB a second, for 78 s. | 23 |
| Six machines cut from the other ten | 1 | For 74 s. | 4, once healed |
| Clocks 7 minutes ahead on five machines and behind on five | 1 | For 277 s, through four of the other faults. | |
| Two voters destroyed | 1 | For good. | 24 |

Within the model, a strike met a running job 15 times, and it resumed in 6.7 s at the median and 23.9 s at worst. Every answer was within 2.6e-12, no node crashed, and none was seen
above 246.8 of its 256 MiB. One job lost its checkpoint, to the partition of six. The destroyed machines' last 20 s or so of memory samples went with them.

**Two runs had no checkpoint that counted, for 13 and 16 s, while no node was down.** Each was the first run of a job on its fewest nodes, and far slower than its plan, which gave
1.8 and 4.0 s for the whole job on its best gang. The planner marks places for checkpoints by predicted time, which is the likely cause. Neither job was struck. It is not fixed.

Ten more reports, of a gang that listed a failed node, are the fault log's error. Twice a node was back, and had joined a new gang, in the second before the log recorded its healing.
The record is kept as it was.

## The eighth run

This repeated the seventh after the last fixes, and was checked independently of the code. The machines, clients, checks and order of faults were
the same. The seed and three of the victims were new, and the faults came closer together. Of the jobs, 325 were the night's.

| fault | count | | to five voters, s |
|---|---|---|---|
| Power loss on all machines | 3 | Two came within 0.2 s of an acceptance, and one during the restart from the first. | 11 to 12, once power returned |
| Two voters' disks wiped during such a loss | 1 | | 12 |
| Power loss on one or two machines | 3 | A voter for 89 s, another node for 74 s of those, and two voters for 37 s. | 6, 12 |
| A voter and another node cut off, unheard, or paused | 3 | For 76 or 77 s each. | 11 to 20 |
| 14 machines cut from the other 18, which had the voters | 1 | For 71 s. | |
| Clocks 7 minutes ahead on 11 machines and behind on 11 | 1 | For 414 s, through seven of the other faults. | |
| Two voters destroyed | 1 | For good. | 22 |

Within the model, a strike met a running job six times, and it resumed in 6.2 s at the median and 13.8 s at worst. None of the six met one of the
119 split circuits. Every answer was within 2.4e-14, no node crashed, and none was seen above 57.8 MiB.
The destroyed machines' last 30 s or so of memory samples went with them.

**The checker again reported one violation: a job stood still for 76 s while the 14 machines were cut off.** One of those had accepted it 1.5 s before,
and no node on the voters' side had its leaves. It paused, said so, and ended with the right answer 5 s after the healing. Another job lost
its checkpoint to the partition, and began again.

Judged afresh, neither this report nor the seventh run's breaks a promise. Those hold for two failures, and beyond that the cluster may wait as long as what
it says is true. The checker applies the 60 s only because the fault log calls the cluster repaired with 14 away, against
[the rule for such logs](../../tests/faults/README.md#on-other-machines). Neither the log's script nor any check was changed, so both reports stand.
It is no rare accident, though: three holders drawn at random are all among 14 of 32 for 7% of files, and it happened in both runs.
Here nothing could have been computed again, since the file was the job's input. The seventh run's sum could have been, so that wait was avoidable.
The reason for the pause still begins "it needs 1 nodes", which points away from the cause.

## The seventh run

This one had 32 machines, TLS and a checkpoint every 2 s, and was checked independently of the code. Beside the recorder's usual
clients (`--load 1`, with the second owner), two took turns through the 16 jobs of `night --small` that fit, and one through the full night's
compact circuits: 229 and 151 jobs. The pollers and the two further checks were [the night's](soaks.md#under-the-night). Most strikes waited up to 6 s
for a victim to be in a gang with a checkpoint. *Repaired* does not count copies.

| fault | count | | to five voters, s |
|---|---|---|---|
| Power loss on all machines | 3 | Two came within 0.2 s of an acceptance, and one during the restart from the first. | 6 to 9, once power returned |
| Two voters' disks wiped during such a loss | 1 | | 9 |
| Power loss on one or two machines | 3 | A voter for 88 s, another node for 74 s of those, and two voters for 36 s. | 5, 12 |
| A voter and another node cut off, unheard, or paused | 3 | For 77 s each. | 12 to 13 |
| 14 machines cut from the other 18, which had the voters | 1 | For 71 s. | |
| Clocks 7 minutes ahead on 11 machines and behind on 11 | 1 | For 476 s, through seven of the other faults. | |
| Two voters destroyed | 1 | For good. | 21 |

Within the model, a strike met a running job eight times, and it resumed in 6.4 s at the median and 13.3 s at worst. At least 123 circuits were split,
but none of those was among the eight. Every answer was within 2.1e-14, no node crashed, and none was seen above 59.2 MiB.
The destroyed machines' last 20 s or so of memory samples went with them.

**The checker reported one violation: a job stood still for 84 s while the 14 machines were cut off.** It had committed all its 16
slices, and was adding their sums of 2 MiB. No holder of one sum was on its side. It paused, said so, and ended with the right
answer 13 s after the healing. The model covers two failures, and the checker applied it to 14 only because the fault log, which cannot
see copies, called the cluster repaired. Without that mark nothing is reported; the record is kept as it was. Still, it shows a limit:
a committed sum is waited for and not computed again, so losing its three holders for good would stop the job. And the reason for the pause begins
"it needs 1 nodes", and only then names the file. Another job lost its checkpoint to the same partition, and began again after 30 s.

## The sixth run

This one was over TLS, and had the second owner. Most strikes waited up to 8 s for their victim to be in a gang with a
checkpoint. No ledger was made to rot, no disk was slow or full, and *repaired* does not count copies.

| fault | count | | to five voters, s |
|---|---|---|---|
| Power loss on all machines | 4 | Three came within 0.1 s of an acceptance, and one during the restart from the last. | 3 to 4, once power returned |
| Two voters' disks wiped during such a loss | 1 | | 12 |
| Power loss on voters | 2 | One for 75 s; and a pair for 18 s, which left five machines. | 4, 11 |
| A voter cut off, unheard, or paused | 3 | For 77 s each. | 11 |
| A node at a fifth of its speed | 1 | For 85 s, through a power loss on another. | |
| A voter drained, and then wiped | 2 | It was safe to stop after 6 s. | |
| Clocks 7 minutes ahead on three machines and behind on three | 1 | For 420 s, through eight of the other faults. | |
| Two voters destroyed | 1 | For good. | 17 |

Ten gangs were struck and replaced, all from a checkpoint, and none from before its job's last. The worst took 13.3 s to
resume and 17.8 s to regain its progress. Every answer was within 1.4e-14, no node crashed, and none was seen above 59.8 MiB.
The destroyed machines' last 15 s or so of memory samples went with them.

## The fifth run

c74221f has the same code as the soak at fe319d9. Most strikes waited up to 8 s for their victim to be in a gang with a
checkpoint. No ledger was made to rot, and *repaired* does not count copies.

| fault | count | | to five voters, s |
|---|---|---|---|
| Power loss on all machines | 4 | Three came at an acceptance, and one during the restart from the last. | 5 to 12, once power returned |
| Two voters' disks wiped during such a loss | 1 | | 11 |
| Power loss on voters | 3 | Two pairs, for 25 and 16 s. The second pair counts once, and left five machines. | 10, 12 |
| A voter cut off, unheard, or paused | 3 | For 70 to 75 s each. | 10 to 12 |
| A capped disk on one voter, and on two | 2 | 10 or 40 operations and 1 or 2 MiB a second, for 75 s. All three were replaced. | 17, 35 |
| A hung compute thread | 1 | For 75 s. Its job resumed after 18 s. | |
| Clocks 7 minutes ahead on three machines and behind on three | 1 | For 362 s, through seven of the other faults. | |
| Full disk on two voters | 1 | For 71 s. Both went on voting. | |
| Two voters destroyed | 1 | For good. | 16 |

Twelve gangs were struck and replaced, eleven from a checkpoint, and none from before its job's last. The worst took 18.1 s to
resume and to regain its progress. Every answer was within 1.4e-14, no node crashed, and none was seen above 55.2 MiB.
The destroyed machines' last 20 s or so of memory samples went with them.

## The fourth run

At 4bdef0a most strikes waited up to 8 s for their victim to be in a gang with a checkpoint, and many faults
were held for over 60 s. Nodes came back with `--rejoin`. No ledger was made to rot.

| fault | count | | to five voters, s |
|---|---|---|---|
| Power loss on all machines | 5 | Four came just after an acceptance, and one during the restart from the last. | 4 to 12, once power returned |
| Two voters' disks wiped during such a loss | 1 | | 4 |
| Power loss on a voter | 3 | One for 78 s; two together for 21 s. | 5, 7 |
| A voter cut off, unheard, or paused | 3 | For 78 s each. | 13 to 15 |
| Two voters that hear nothing | 1 | For 45 s. | 21 |
| Clocks 7 minutes ahead on three machines and behind on three | 1 | For 284 s, through six of the other faults. | |
| Full disk on two voters | 1 | For 70 s. Both went on serving and voting. | |
| Two voters destroyed | 2 | One pair was replaced by empty machines after two minutes, and the other never. | 29 |

Twelve gangs were struck and replaced, ten from a checkpoint, and none from before its job's last. The worst took
16.2 s to resume and 17.3 s to regain its progress. Every answer was within 1.5e-14, no node crashed, and none was
seen above 54.1 MiB. The destroyed machines' last 10 s or so of memory samples went with them.

Two things cost time without breaking a promise. A new job that needs seven nodes waited 83 s for its first turn,
across three strikes. And the nodes with full disks kept being put into gangs, of which 93 broke for lack of room.
Both have [since been fixed](../bugs/faults-found.md#a-wide-job-starved-and-full-disks).
As before, *repaired* does not count copies.

## The first three runs

| fault | count | |
|---|---|---|
| Power loss on all machines | 11 | Ten came within 0.7 s of an acceptance, and one during the restart from the last. |
| Two disks wiped during such a loss | 3 | Five of the six were voters'. |
| Power loss on a single machine | 6 | Two came together, and one behind a partition, so that its peers heard nothing. |
| Partition | 2 | For 25 and 35 s. |
| One-way partition, of one or two machines | 4 | For 25 to 68 s, in either direction. |
| Pause, of one or two machines | 3 | For 22 to 35 s. |
| Clocks 7 minutes ahead on three machines and behind on three | 3 | Held through power losses, pauses and changes of voters. |
| Full disk, on one or two voters | 2 | For 30 and 65 s. |
| Machines destroyed | 4 | Six in all, in pairs; five were voters. Four were replaced by empty ones. |

Every answer was within 1.4e-14, and no node was seen above 53.5 MiB. No gang resumed from before its
job's last checkpoint, even after a general power loss, where the checker would excuse it.

| fault | recoveries | from a checkpoint | to resuming, s | to progress regained, s |
|---|---|---|---|---|
| power loss on all, including 2 to 9 s without power | 19 | 14 | 4.3 / 9.9 | 5.3 / 11.4 |
| two at once | 8 | 6 | 11.9 / 13.6 | 12.4 / 15.6 |
| power loss on one | 1 | 1 | 1.0 | 1.6 |
| partition | 1 | 1 | 5.6 | 7.1 |
| one-way partition | 1 | 1 | 10.7 | 11.5 |
| pause | 1 | 0 | 9.2 | 10.1 |

Five voters were back 2 to 4 s after a power loss on one or two machines, 3 to 16 s after power returned
to all, and 11 to 28 s after one or two fell silent. Once, at d0362d4, two paused voters had no successors
after 35 s; at 88136ab that took 24 s. The machines' speeds vary, and their links are tunnels.

These runs show less than a soak in three ways. Faults came at set times, so few met a gang. Most were healed
within 60 s, which could hide a job that never resumes. And the recorder could not see the disks, so
*repaired* here does not count copies; the wiped and destroyed pairs stand in for that.

The script that made the fault logs at first reported three missed repairs, where 0 or 1.6 s had passed
before the next event. It was corrected, the correction was checked independently, and the same histories
were judged again.
