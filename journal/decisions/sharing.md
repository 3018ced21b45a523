# Sharing a full cluster

docs/scheduling.md has the rules. We went through what a user of a full cluster may expect, against the
allocator as [first built](scheduling.md):

| | was it so? | what was done |
|---|---|---|
| gangs sized for the night | only the gang; the program was shaped as if alone | plans for a share of the cores |
| one owner's flood does not delay another | no: jobs at their fewest nodes held them to the end | yielding |
| a higher priority runs sooner | only among jobs that had not begun | yielding |
| a small job does not wait behind a large one | not if the large ones were at their fewest nodes | yielding |
| backfill; a wide job is not starved; growing and giving back | yes | more tests |
| a queued job says when it should start | no | a forecast |
| a failure in a full cluster | the job lost all its nodes until another ended | two spare nodes, from 256 up |

## Planning for a share

All figures here are **predicted**, for 31 of the night's 40 networks (no fat ones, and only one of each group of like
circuits), by `plan_search_perf NET.json whole=1 nodes=512 memory=64MiB share=S [cores=32]`. *Work* is
core-seconds on the fewest nodes, which is how a job runs in a full cluster. *Alone* is the sum of the jobs' times
if each had the cluster to itself, which is what the last job of a night pays.

| | share | TFlop | GiB sent, alone | work, s | sum of fewest nodes | alone, s |
|---|---|---|---|---|---|---|
| 512 nodes with a core each | 1 | 96.1 | 1,629 | 4,245 | 1,095 | 29.7 |
| | 1/4 | 82.0 | 1,102 | 3,050 | 1,155 | 28.0 |
| | **1/16** | 78.4 | 780 | **2,740** | 819 | 27.9 |
| | 1/64 | 80.0 | 752 | 2,776 | 818 | 29.3 |
| 512 nodes on 32 cores | 1 | 82.2 | 663 | 2,848 | 945 | 94.4 |
| | 1/4 | 80.0 | 639 | 2,753 | 820 | 90.4 |
| | 1/16 | 80.0 | 640 | 2,753 | 820 | 90.6 |

- **Where nodes have their own cores, greed cost half as much work again.** A job that is shaped for 512 cores takes
  small blocks, and even slices a long network (one did 15 times the flops), to be a little faster alone.
- **On one host it gains next to nothing**, against our guess of 6 to 48% of the bytes (exchanges.md). Most of the night's
  jobs need about 32 nodes for their memory anyway. The rows of share 1 also have the shorter search of an idle cluster;
  with the longer one, at an earlier commit, their work was 4,753 against 3,018 s, and on one host 2,896 against 2,920 s.
- **Two programs, or a new layout for the end of the night, are not worth having.** The modest programs are no slower
  alone, in sum, since they still have blocks for several times their fewest nodes. A checkpoint is also bound to its program.
- Jobs that are still being planned count too. At first they did not, and in production, where planning takes longer than
  the whole night takes to arrive, every job would have found the cluster empty.
- The share goes in three steps, and is part of the plan cache's key. Otherwise a scan of a thousand jobs would
  run the greedy plan of its first.

Two ideas for the circuits, with two seeds of 16 of them, on one host. *Cost* prices flops and bytes as a night did (night.md).

| | cost of the compact ones, s | of the deep ones, s | planning, s |
|---|---|---|---|
| **as it is** | 498 | 498 | 36 |
| a network of 0.7 GB/s in the model | 509 | 492 | 32 |
| a search three times as long | 470 | 491 | 84 |

The longer search spends what it saves. Neither was kept.

A job's work was also overstated, by the crowding of its own gang: 4.6 times for 147 nodes on 32 cores. It is now
predicted on the fewest nodes, at the measured rates.

## Yielding

Without it, a second owner waits for the first of the flood's jobs to end: hours, in production. The options (only
the last was built):

- **A cap on each owner's nodes** needs no mechanism, but idles the cluster when one owner is alone.
- **Nodes kept for small jobs** idle too, and do nothing for fair shares.
- **Time slices** would pay a checkpoint and a restore for every slice, and lengthen every job.
- **Recalling all of a job's nodes.** The coordinator already gives nodes back at a checkpoint, so it needed no change.

What makes it safe to have:

- **A stint.** A job runs for ten times the cost of yielding first. So an endless stream of short jobs cannot stop it.
- **No taking turns.** An owner takes nodes only if it then has fewer than the other had. The larger share always
  falls, so this ends.
- **Only the first waiting job** may claim a fair share. Otherwise later owners could starve a wide job.
- **It waits for a long wait**, of two minutes. On a night of minutes a turn comes sooner than that, and costs nothing.

In the simulator (`Sharing`), on 16 nodes: a job of 5 s behind one of 600 s that needs all 16 is done within 10 s. An owner
who comes after a flood of 400 s jobs has half the nodes within 20 s.

## The expected start

The allocator plays the queue forward at every round. Written at every round, that would be a ledger write for each waiting
job twice a second. Computed by the node that is asked, it would read the whole queue for each status request.
So it is written as a moment, which stays true as time passes, and revised only when it is off by a fifth of the whole
wait. Behind a job that takes twice its predicted 100 s, that is at most four writes.

It is as good as the predicted work ([rates](rates.md)). It ignores backfill, and jobs yet to come.
