# Resuming within 60 s at production scale

Small tests restore in a fraction of a second, so they cannot show that promise 4 breaks at 2 TB. All
figures here are predictions of the cost model (`src/plan/cost/resuming.cc`).

## What counts

The plan used to give the time to read a checkpoint on its *best* gang: 6.7 s for a strip of 4 TiB on
512 nodes. That said nothing, because the scheduler may run the job on its *smallest* gang, of 18. And
a job has resumed only once it has completed a step, which on so few nodes means exchanging the whole
tensor. So the figure is now, for the worst checkpoint on the smallest gang: 15 s to notice the failure
(a 10 s lease, and a new loan), forming, reading, sending, and the first operation that is shared out.
Reading and sending are not taken to overlap, nor is computing taken to start before all has arrived.

## What to do about it

| option | |
|---|---|
| refuse the job | A physicist with slow disks would rather have an answer. Only reasoned about. |
| checkpoint only where the tensor is narrow | Already done: the marks hold 512 GiB of a 2 TiB strip. |
| **raise the smallest gang until it resumes in time** | Costs nothing but nodes, which also make the job faster. |
| **and where the cluster has too few, say so** | Holding more nodes would then buy no promise, so memory alone decides. |

Two nodes are left to spare, or the first failure would pause the job. A strip of 2 TiB, on nodes of
256 GB with 64 cores:

| nodes | link, GB/s | disk, GB/s | fewest nodes | resumes in |
|---|---|---|---|---|
| 512 | unlimited | unlimited | 9, for memory | |
| 512 | 12.5 | 3 | 11 | 57 s |
| 512 | 12.5 | 0.5 | 32 | 59 s |
| 512 | 1.5 | 0.5 | 68 | 60 s |
| 4,096 | 12.5 | 3 | 25 | 58 s |

One of 4 TiB on 24 nodes with the slowest of those rates takes 324 s, and gets the warning.

## A long step counts by its blocks

One product of large matrices is one step, so two jobs of the forecast's night needed 164 and 778 s to "resume", though they were computing again within seconds. Now, once a gang has completed no step for 10 s, the blocks that all its members have finished count as progress.
The status shows them as a fraction of a step, and the model waits for twice one block's time. No job is computing any sooner for this: the promise now measures what it was meant to.

`bench/run forecast --budget 0.5 --failure-seconds 1200`, one night each:

| job | fewest nodes, before | resumed in | fewest nodes, now | resumes in |
|---|---|---|---|---|
| `fat-00` | 32 | 51 s | 8 | 52 s |
| `fat-01` | 1 | 778 s | 2 | 54 s |
| `fat-03` | 4 | 164 s | 4 | 76 s, with a warning |
| `lattice-00` | 91 | 60 s | 75 | 58 s |
| `lattice-12` | 52 | 60 s | 21 | 58 s |

The night took 8,624 s before, and 8,500 s after. Why `fat-03` is still late was not traced.
On real nodes that were held to a low rate, a member of four was killed within one product of 35 s. The new gang showed a quarter of that step done about 12 s after the kill.

A wrong guess: only a `Multiply` was counted at first, and no figure changed. Those long steps are phases.

## Not done

- The table above is from before [the forecast](../measurements/forecast.md), which added the limit of the one thread that restores.
- A symmetric lattice's passes are not cut at its narrow places, so it may save where it is widest.
