# The night, against the baseline

**The median night took 225.3 s, against the baseline's 256.6 s: a ratio of 0.878. That gain, 31 s, does
not exceed the spread of the baseline's own runs, 113 s, so these runs do not establish it.** The newer
commit was faster on each of the three seeds, by 4%, 12% and 31%. The last figure is inflated: the host
was busy during that baseline run.

## How it was run

| | |
|---|---|
| baseline | `fbad079c66a86f87900c7a3d64a084560f5c3e71` ([why that one](baseline.md)) |
| newer | `4e81c2153181fbf03e9d6b2e0add30f6f60703cc` |
| machine | 32 virtual cores of an AMD EPYC and 125 GiB, running nothing else, on a shared host |
| workload | 40 jobs on 512 nodes of 64 MiB, with three busy nodes killed; the same generator in both commits |

Each commit had its own checkout. There was no warm-up. For each of the new seeds S = 201, 202 and 203,
first in the baseline's checkout and then in the other:

    make build    # once
    bench/run night --seed S

Later commits were not timed. They include `4d863a7`, which changes how a stuck voter is replaced.

## Every run

These six runs, in the order made, are all that were made, and none failed. Each gave 40 right answers
out of 40, with three kills, and no node was seen above its cap.
[bench/README.md](../bench/README.md) defines the figures.

| seed | commit | s | jobs an hour | share of limit | limit, GFlop/s | turnaround, median / p95, s | sent, GiB | recoveries | largest error | peak, MiB |
|---|---|---|---|---|---|---|---|---|---|---|
| 201 | baseline | 345.65 | 416.6 | 29.6% | 977 | 121.0 / 293.3 | 919.5 | 3 | 2.1e-14 | 52.1 |
| 201 | newer | 236.78 | 608.2 | 39.5% | 1,067 | 84.2 / 219.3 | 834.8 | 3 | 2.1e-14 | 54.1 |
| 202 | baseline | 232.25 | 620.0 | 34.7% | 1,238 | 62.1 / 208.8 | 936.9 | 3 | 2.4e-14 | 52.5 |
| 202 | newer | 222.75 | 646.5 | 38.4% | 1,166 | 90.6 / 205.5 | 826.6 | 2 | 2.8e-14 | 53.1 |
| 203 | baseline | 256.63 | 561.1 | 29.7% | 1,308 | 77.1 / 216.9 | 969.3 | 3 | 2.5e-14 | 52.6 |
| 203 | newer | 225.30 | 639.2 | 38.0% | 1,165 | 57.5 / 196.7 | 906.0 | 3 | 2.5e-14 | 54.6 |

The host measured the last two columns below, over the whole command. The last is the time for which the
virtual cores waited for real ones.

| seed | commit | TFlop done | checkpoints, GiB | planning, s | CPU, s | waiting for the host, s |
|---|---|---|---|---|---|---|
| 201 | baseline | 95.14 | 6.1 | 32.7 | 9,229 | **567.6** |
| 201 | newer | 97.20 | 2.0 | 53.3 | 6,821 | 5.8 |
| 202 | baseline | 94.88 | 8.6 | 26.2 | 7,099 | 0.8 |
| 202 | newer | 97.80 | 1.6 | 55.6 | 6,728 | 1.1 |
| 203 | baseline | 95.10 | 4.8 | 24.2 | 7,817 | 1.2 |
| 203 | newer | 96.36 | 1.9 | 62.3 | 6,847 | 1.4 |

## What they show

| median (range) | baseline | newer | ratio of medians |
|---|---|---|---|
| seconds | 256.63 (232.25 to 345.65) | 225.30 (222.75 to 236.78) | 0.878 |
| jobs an hour | 561.1 (416.6 to 620.0) | 639.2 (608.2 to 646.5) | 1.139 |
| median turnaround, s | 77.1 (62.1 to 121.0) | 84.2 (57.5 to 90.6) | 1.092 |
| p95 turnaround, s | 216.9 (208.8 to 293.3) | 205.5 (196.7 to 219.3) | 0.947 |
| sent, GiB | 936.9 (919.5 to 969.3) | 834.8 (826.6 to 906.0) | 0.891 |

- **Probably faster, by an amount that three seeds do not settle.** The newer median lies below the
  baseline's fastest run, but the ranges overlap. Without the disturbed seed 201 the gains are 9.5 s and
  31.3 s, and their mean, 20 s, is still less than the 24 s between those two baseline runs.
- **The share of the limit overstates the gain.** It was 38 to 39.5% against 30 to 35%, and both commits
  pass the target of 25%. But the limit is measured anew for each run, and on seeds 202 and 203 it came
  out 6% and 11% lower for the newer commit.
- **Less is moved.** On every seed 7 to 12% fewer bytes were sent, and checkpoints wrote 60 to 82% less.
- **Turnaround shows no clear gain.** Its median was better on two seeds and 46% worse on the third.
  The p95 was better on all three, by less than the spread.
- **Worse on every seed:** planning took 1.6 to 2.6 times as long, 1 to 3% more flops were done, and the
  peak of memory was 0.6 to 2 MiB higher.

Not measured here: a night without kills, and so what the kills cost; and a night on 1,000 nodes.
