# The baseline

Every later claim of speed is measured against `fbad079`, the commit in `bench/BASELINE`.

**The runs below are of `2ee2dd4`, nine commits earlier.** That is the first commit to do the main job
from start to finish with no endless loop in the planner. The baseline is the later one because the
generators of the workloads were frozen there.

## What they contain

`2ee2dd4` is a fair first version: a planner that finds sweeps and chooses layouts, fused kernels on
tiles, exchanges in place, a process-grid multiply, redundant checkpoints, five etcd voters, and an
allocator with a coordinator for each job. Nothing was turned off for these runs.

Between it and `fbad079` lie documents, tests, and these changes, any of which may move a figure:

| commit | |
|---|---|
| `5d9344e` | Operands are packed faster, and every thread has a tile. |
| `205fba7` | The error estimate lets old roundings fade. |
| `c3f4d7f` | `harrow up` puts all nodes in one session, so that computing gives way to etcd. |
| `3dfd1aa` | A node found dead is evicted at once, and is not lent again. |
| `ae53c16` | Slicing that multiplies hours of work a hundredfold is refused. |
| `fbad079` | `fat --small` has three multiplies. It is not among the runs below. |

## How it was run

On a machine that ran nothing else: 32 virtual cores of an AMD EPYC and 125 GiB, on a shared host.
There was no warm-up. For each seed S of 101, 102 and 103, in this order:

    make build    # once
    bench/run strip         --seed S --timeout 150
    bench/run deep          --seed S --timeout 60
    bench/run compact       --seed S --timeout 60
    bench/run fat           --seed S --timeout 150
    bench/run night --small --seed S --timeout 150
    bench/run night         --seed S --timeout 540

These 18 runs are all that were made, and none failed. All 252 answers were within 3.1e-14, and no node
was seen above its cap. [bench/README.md](../../bench/README.md) defines the figures. The limit is measured
anew for each run, and it varied from 930 to 1,170 GFlop/s, so seconds are steadier than shares of it.

## One job

A job's turnaround is its seconds. There were no kills and no recoveries.

| workload | seed | s | share of limit | limit, GFlop/s | jobs an hour | TFlop done | sent, GiB | checkpoints, GiB | planning, s | error | peak / cap, MiB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `strip` | 101 | 47.51 | 28.8% | 1,054 | 75.8 | 13.89 | 175.8 | 2.0 | 0.5 | 3.3e-15 | 54.9 / 128 |
| | 102 | 46.51 | 27.6% | 1,124 | 77.4 | 13.89 | 176.1 | 2.0 | 0.5 | 7.1e-15 | 54.5 / 128 |
| | 103 | **46.68** | 29.2% | 1,059 | 77.1 | 13.89 | 175.8 | 2.0 | 0.5 | 1.7e-14 | 55.7 / 128 |
| `deep` | 101 | 4.89 | 20.9% | 1,060 | 737 | 1.09 | 10.2 | 0.0 | 0.4 | 2.3e-15 | 30.2 / 64 |
| | 102 | **5.05** | 20.6% | 1,042 | 713 | 1.10 | 11.5 | 0.0 | 0.3 | 9.8e-15 | 30.5 / 64 |
| | 103 | 5.16 | 22.5% | 931 | 698 | 1.09 | 11.6 | 0.0 | 0.4 | 1.6e-14 | 29.9 / 64 |
| `compact` | 101 | **0.90** | 12.5% | 1,027 | 3,994 | 0.20 | 0.0 | 0.0 | 0.2 | 4.7e-15 | 34.4 / 64 |
| | 102 | 0.73 | 15.7% | 1,012 | 4,944 | 0.19 | 0.0 | 0.0 | 0.1 | 3.1e-15 | 34.2 / 64 |
| | 103 | 1.38 | 8.4% | 993 | 2,608 | 0.54 | 0.0 | 0.0 | 0.3 | 6.2e-15 | 18.5 / 64 |
| `fat` | 101 | 35.00 | 56.1% | 1,055 | 102.8 | 20.74 | 113.7 | 2.7 | 0.0 | 4.1e-15 | 43.5 / 64 |
| | 102 | 32.46 | 58.5% | 1,091 | 110.9 | 20.74 | 113.5 | 2.7 | 0.0 | 2.5e-15 | 44.2 / 64 |
| | 103 | **34.71** | 56.6% | 1,055 | 103.7 | 20.74 | 113.4 | 2.7 | 0.0 | 3.5e-15 | 43.6 / 64 |

Medians are in bold.

## The night

40 jobs on 512 nodes of 64 MiB, with three busy nodes killed in each run.

| workload | seed | s | jobs an hour | share of limit | limit, GFlop/s | turnaround, median / p95, s | TFlop done | sent, GiB | checkpoints, GiB | planning, s | recoveries | largest error | peak, MiB |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `night --small` | 101 | 61.51 | 2,341 | 22.8% | 940 | 18.6 / 58.7 | 17.58 | 193.6 | 0.0 | 15.7 | 4 | 1.4e-14 | 49.3 |
| | 102 | **54.22** | **2,656** | 21.4% | 1,138 | 14.5 / 51.2 | 16.29 | 167.9 | 0.0 | 15.5 | 9 | 9.4e-15 | 49.4 |
| | 103 | 47.67 | 3,021 | 23.9% | 1,158 | 35.1 / 45.3 | 16.50 | 161.1 | 0.0 | 19.9 | 4 | 1.2e-14 | 50.5 |
| `night` | 101 | **274.72** | **524** | 34.7% | 1,047 | 76.3 / 252.8 | 98.96 | 897.6 | 9.1 | 31.0 | 13 | 2.3e-14 | 51.7 |
| | 102 | 290.42 | 496 | 31.1% | 1,104 | 99.1 / 265.1 | 95.90 | 1,005.3 | 8.6 | 33.6 | 13 | 2.0e-14 | 51.7 |
| | 103 | 256.11 | 562 | 33.3% | 1,171 | 99.1 / 225.3 | 97.39 | 921.3 | 6.1 | 27.7 | 9 | 3.1e-14 | 52.7 |

## What stands out

- The night's three runs span 13% of their median, so compare on the same seeds, and distrust a smaller gain.
- Three kills caused 9 to 13 recoveries in a full night. A dead node that is lent again would explain
  that (`3dfd1aa`), and [a later run](../bugs/faults-found.md) showed both that and a slow ledger.
- The plan for `compact` depends on the shuffle: it did 1.6 to 4.7 times the best known unsliced work.
- The small night did 23 to 33% more than its best known 13.2 TFlop, and wrote next to no checkpoints. It
  says little about their cost.
