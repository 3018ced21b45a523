# The night, against the baseline

The latest comparison comes first. Then, oldest first: [the first comparison](#the-first-comparison),
[a profile](#where-the-time-goes) and [the second comparison](#against-the-baseline-again).

**The median night took 145.9 s at `4c881ef`, against the baseline's 274.4 s: a ratio of 0.53, or 987 jobs an hour against 525.
That gain, 129 s, exceeds the spread of the baseline's own runs, 66 s.** So does the gain on each of the three small workloads.
On all four, the newer commit's slowest run beat the baseline's fastest.

| seconds, median (range) | baseline | `4c881ef` | ratio of medians | gain | the baseline's spread |
|---|---|---|---|---|---|
| `night` | 274.4 (240.4–306.4) | 145.9 (142.8–162.8) | 0.53 | 128.5 | 66.0 |
| `night --small` | 47.0 (40.6–54.1) | 28.9 (24.3–30.3) | 0.61 | 18.2 | 13.5 |
| `strip --small` | 4.86 (4.63–5.29) | 3.73 (3.62–3.73) | 0.77 | 1.13 | 0.66 |
| `fat --small` | 8.89 (7.99–9.93) | 5.84 (5.49–6.60) | 0.66 | 3.05 | 1.94 |

**Part of the night's gain is work no longer done.** `4c881ef` [splits gates of low rank](../decisions/splitting.md), which removes nearly all the
flops of the eight compact circuits. The benchmark's counts are frozen, so its share of the limit, 58%, counts 99.8 TFlop where 84.4
were done. **By the flops really done the share is 49%,** against the baseline's 31%. Circuits of generic gates would gain nothing
from splitting. No night was timed with `--whole-tensors`, so these runs do not say how many seconds it saves.

| % of the limit, median (range) | baseline, as counted | baseline, by flops done | `4c881ef`, as counted | `4c881ef`, by flops done |
|---|---|---|---|---|
| `night` | 33.2 (31.8–34.6) | 31.4 (31.4–34.9) | 58.3 (53.6–58.4) | 49.4 (45.0–49.7) |
| `night --small` | 26.8 (23.2–27.2) | 32.4 (31.5–33.2) | 36.5 (36.3–41.4) | 40.9 (38.7–43.7) |
| `strip --small` | 25.2 (24.3–28.2) | 26.9 (25.8–30.0) | 32.6 (29.3–36.0) | 34.8 (31.2–38.4) |
| `fat --small` | 54.3 (53.5–59.1) | 54.3 (53.5–59.2) | 73.3 (72.8–81.2) | 73.4 (73.0–81.4) |

*As counted* is `share_of_limit`. *By flops done* is `engine_flops` over the seconds and the limit. That includes work done twice, or in a
worse order than the best known, which is why it is the higher of the two on the small workloads.

| `night`, median (range) | baseline | `4c881ef` | ratio of medians |
|---|---|---|---|
| jobs an hour | 525 (470–599) | 987 (885–1,008) | 1.88 |
| median turnaround, s | 76.6 (76.0–81.5) | 37.8 (32.5–45.3) | 0.49 |
| p95 turnaround, s | 250.2 (217.2–289.2) | 123.3 (113.3–136.8) | 0.49 |
| sent, GiB | 929 (927–938) | 645 (644–674) | 0.69 |
| TFlop done | 98.7 (94.5–100.5) | 84.4 (83.8–85.1) | 0.86 |
| planning, s | 31.3 (22.7–33.1) | 69.6 (60.9–78.3) | 2.22 |

- **The host was busy during the baseline's seed 73101,** its slowest on every workload. Without that seed the night's gains are 78 s and
  132 s, against 34 s between the other two baseline runs.
- **The limit is a poor yardstick.** It read from 962 to 1,314 GFlop/s in this one sitting, and its median was 5 to 23% higher before
  the newer commit's runs. If the machine really was faster then, the seconds flatter that commit. But on seed 73102 the limit read
  16% *lower* for it, and its night still took 32% less time.
- **Turnaround halved** on the night, by more than the baseline's spread in both the median and the p95. On `night --small` the
  median's gain, 6.6 s, is within the spread of 15.6 s, and on seed 73101 it was slightly worse.
- **Worse:** planning took 2 to 3 times as long, by the medians, on every workload. The median peak of memory was 0.4 to 1.6 MiB higher.
- **Status requests** stayed under 250 ms at the 99th percentile in every run, but the worst single one took 3.0 s. We have not looked into why.
- **Not measured:** a night on 1,000 nodes. A night without kills was [timed afterwards](#what-the-kills-cost), on another machine.

## The commands

The baseline is `fbad079` ([why that one](baseline.md)). The machine had 32 virtual cores of an AMD EPYC and 125 GiB, and ran nothing
else, on a shared host. Each commit had its own checkout, and there was no warm-up. For each of the new seeds S = 73101, 73102 and 73103,
first all four in the baseline's checkout, and then all four in the other:

    make build    # once
    bench/run night --small --seed S
    bench/run strip --small --seed S
    bench/run fat   --small --seed S
    bench/run night         --seed S

## All 24 runs

These are all that were made. None failed or reached its time limit, and no node was seen above its cap. Every night, small or full, had
three kills. [bench/README.md](../../bench/README.md#the-figures) defines the figures. The baseline does not measure status requests or readiness.

| workload | seed | commit | s | jobs an hour | % of limit, as counted | by flops done | limit, GFlop/s | turnaround, median / p95, s | sent, GiB | TFlop done |
|---|---|---|---|---|---|---|---|---|---|---|
| `night` | 73101 | baseline | 306.41 | 470 | 31.8 | 31.4 | 1,025 | 76.0 / 289.2 | 927.2 | 98.67 |
| `night` | 73101 | `4c881ef` | 145.88 | 987 | 58.3 | 49.4 | 1,173 | 37.8 / 123.3 | 673.8 | 84.44 |
| `night` | 73102 | baseline | 240.42 | 599 | 33.2 | 31.4 | 1,252 | 76.6 / 217.2 | 938.5 | 94.49 |
| `night` | 73102 | `4c881ef` | 162.79 | 885 | 58.4 | 49.7 | 1,051 | 45.3 / 136.8 | 645.0 | 85.08 |
| `night` | 73103 | baseline | 274.40 | 525 | 34.6 | 34.9 | 1,050 | 81.5 / 250.2 | 929.0 | 100.45 |
| `night` | 73103 | `4c881ef` | 142.79 | 1,008 | 53.6 | 45.0 | 1,304 | 32.5 / 113.3 | 644.1 | 83.79 |
| `night --small` | 73101 | baseline | 54.09 | 2,662 | 23.2 | 32.4 | 1,049 | 18.2 / 49.4 | 164.6 | 18.37 |
| `night --small` | 73101 | `4c881ef` | 30.28 | 4,755 | 36.5 | 40.9 | 1,192 | 18.8 / 28.0 | 99.8 | 14.78 |
| `night --small` | 73102 | baseline | 40.64 | 3,544 | 26.8 | 31.5 | 1,211 | 13.2 / 38.9 | 130.0 | 15.51 |
| `night --small` | 73102 | `4c881ef` | 28.85 | 4,991 | 36.3 | 38.7 | 1,259 | 8.4 / 26.7 | 94.5 | 14.07 |
| `night --small` | 73103 | baseline | 47.05 | 3,060 | 27.2 | 33.2 | 1,030 | 28.8 / 45.1 | 152.2 | 16.11 |
| `night --small` | 73103 | `4c881ef` | 24.28 | 5,932 | 41.4 | 43.7 | 1,314 | 11.6 / 22.6 | 93.9 | 13.95 |
| `strip --small` | 73101 | baseline | 5.29 | 681 | 24.3 | 25.8 | 1,114 |  | 18.2 | 1.52 |
| `strip --small` | 73101 | `4c881ef` | 3.73 | 964 | 32.6 | 34.8 | 1,175 |  | 16.5 | 1.52 |
| `strip --small` | 73102 | baseline | 4.63 | 778 | 25.2 | 26.9 | 1,224 |  | 18.2 | 1.52 |
| `strip --small` | 73102 | `4c881ef` | 3.62 | 994 | 36.0 | 38.4 | 1,095 |  | 16.5 | 1.52 |
| `strip --small` | 73103 | baseline | 4.86 | 741 | 28.2 | 30.0 | 1,043 |  | 18.2 | 1.52 |
| `strip --small` | 73103 | `4c881ef` | 3.73 | 965 | 29.3 | 31.2 | 1,308 |  | 16.6 | 1.52 |
| `fat --small` | 73101 | baseline | 9.93 | 363 | 54.3 | 54.3 | 962 |  | 48.0 | 5.19 |
| `fat --small` | 73101 | `4c881ef` | 5.84 | 616 | 72.8 | 73.0 | 1,218 |  | 22.4 | 5.19 |
| `fat --small` | 73102 | baseline | 7.99 | 451 | 53.5 | 53.5 | 1,214 |  | 48.0 | 5.19 |
| `fat --small` | 73102 | `4c881ef` | 6.60 | 545 | 81.2 | 81.4 | 967 |  | 22.4 | 5.19 |
| `fat --small` | 73103 | baseline | 8.89 | 405 | 59.1 | 59.2 | 987 |  | 47.8 | 5.19 |
| `fat --small` | 73103 | `4c881ef` | 5.49 | 656 | 73.3 | 73.4 | 1,288 |  | 22.4 | 5.19 |

| workload | seed | commit | right | largest error | peak, MiB | recoveries | planning, s | checkpoints, GiB | status, p99 / worst, ms | ready, s |
|---|---|---|---|---|---|---|---|---|---|---|
| `night` | 73101 | baseline | 40 of 40 | 2.6e-14 | 51.4 | 3 | 33.1 | 6.2 |  |  |
| `night` | 73101 | `4c881ef` | 40 of 40 | 2.3e-14 | 53.2 | 3 | 69.6 | 1.2 | 66 / 188 | 3.9 |
| `night` | 73102 | baseline | 40 of 40 | 2.7e-14 | 52.9 | 3 | 22.7 | 2.8 |  |  |
| `night` | 73102 | `4c881ef` | 40 of 40 | 2.5e-14 | 52.6 | 2 | 78.3 | 5.9 | 102 / 3,026 | 4.9 |
| `night` | 73103 | baseline | 40 of 40 | 2.6e-14 | 51.7 | 3 | 31.3 | 9.0 |  |  |
| `night` | 73103 | `4c881ef` | 40 of 40 | 2.8e-14 | 51.9 | 3 | 60.9 | 4.5 | 68 / 958 | 3.7 |
| `night --small` | 73101 | baseline | 40 of 40 | 1.4e-14 | 50.0 | 3 | 17.0 | 0.0 |  |  |
| `night --small` | 73101 | `4c881ef` | 40 of 40 | 1.1e-14 | 51.5 | 3 | 33.4 | 0.0 | 124 / 212 | 4.5 |
| `night --small` | 73102 | baseline | 40 of 40 | 1.4e-14 | 50.5 | 3 | 12.9 | 0.0 |  |  |
| `night --small` | 73102 | `4c881ef` | 40 of 40 | 1.2e-14 | 50.9 | 3 | 42.5 | 0.0 | 134 / 386 | 3.6 |
| `night --small` | 73103 | baseline | 40 of 40 | 1.0e-14 | 48.7 | 3 | 16.7 | 0.0 |  |  |
| `night --small` | 73103 | `4c881ef` | 40 of 40 | 1.1e-14 | 52.3 | 3 | 23.8 | 0.1 | 73 / 115 | 4.3 |
| `strip --small` | 73101 | baseline | 1 of 1 | 4.5e-15 | 50.5 | 0 | 0.08 | 0.0 |  |  |
| `strip --small` | 73101 | `4c881ef` | 1 of 1 | 4.3e-15 | 52.3 | 0 | 0.17 | 0.0 | 26 / 33 | 2.3 |
| `strip --small` | 73102 | baseline | 1 of 1 | 7.0e-15 | 50.7 | 0 | 0.08 | 0.0 |  |  |
| `strip --small` | 73102 | `4c881ef` | 1 of 1 | 6.7e-15 | 51.5 | 0 | 0.20 | 0.0 | 44 / 47 | 2.5 |
| `strip --small` | 73103 | baseline | 1 of 1 | 3.3e-15 | 50.5 | 0 | 0.14 | 0.0 |  |  |
| `strip --small` | 73103 | `4c881ef` | 1 of 1 | 2.8e-15 | 51.9 | 0 | 0.18 | 0.0 | 34 / 41 | 2.4 |
| `fat --small` | 73101 | baseline | 1 of 1 | 1.8e-15 | 46.5 | 0 | 0.02 | 0.0 |  |  |
| `fat --small` | 73101 | `4c881ef` | 1 of 1 | 1.5e-15 | 47.0 | 0 | 0.08 | 0.0 | 27 / 28 | 2.4 |
| `fat --small` | 73102 | baseline | 1 of 1 | 2.9e-15 | 46.2 | 0 | 0.03 | 0.0 |  |  |
| `fat --small` | 73102 | `4c881ef` | 1 of 1 | 3.9e-15 | 46.9 | 0 | 0.11 | 0.0 | 52 / 68 | 2.4 |
| `fat --small` | 73103 | baseline | 1 of 1 | 2.3e-15 | 47.0 | 0 | 0.01 | 0.0 |  |  |
| `fat --small` | 73103 | `4c881ef` | 1 of 1 | 2.0e-15 | 45.9 | 0 | 0.07 | 0.0 | 46 / 48 | 2.4 |

The host measured these, over each set of four commands:

| seed | commit | s | CPU, s | virtual cores waiting for real ones, s |
|---|---|---|---|---|
| 73101 | baseline | 407 | 11,237 | **256.1** |
| 73101 | `4c881ef` | 226 | 6,401 | 2.2 |
| 73102 | baseline | 324 | 9,185 | 1.9 |
| 73102 | `4c881ef` | 244 | 6,979 | 3.5 |
| 73103 | baseline | 367 | 10,581 | 5.5 |
| 73103 | `4c881ef` | 217 | 6,070 | 8.7 |

## What the kills cost

**They added 8%, 16% and 20%, so the target of 10% is missed.** These are all the runs of `bench/run night --seed S --kills K`
at dea9403, in the order made, on 32 virtual cores of a Xeon with no other work of ours. Each gave 40 right answers.

| seed | kills | s | limit, GFlop/s | TFlop done | sent, GiB | status, p99 / worst, ms |
|---|---|---|---|---|---|---|
| 74101 | 3 | 130.2 | 1,434 | 78.0 | 613 | 71 / 155 |
| 74101 | 0 | 120.6 | 1,470 | 75.7 | 604 | 68 / 173 |
| 74102 | 0 | 128.7 | 1,797 | 76.6 | 600 | 66 / 418 |
| 74102 | 3 | 149.9 | 1,299 | 78.8 | 623 | 144 / 1,330 |
| 74103 | 3 | 189.4 | 1,161 | 83.8 | 687 | 91 / 2,542 |
| 74103 | 0 | 157.5 | 1,094 | 76.6 | 614 | 114 / 8,172 |

The machine grew slower as the runs went on, which inflates the second pair. But 3%, 3% and 9% more flops were done, and that is no noise of timing.
Most gangs live for less than the night's 30 s between checkpoints, so a struck one starts from nothing. The next thing to try is an
earlier first checkpoint for the widest gangs, which are the likeliest to be struck and lose the most. We did not look into the status of 8 s.

# The first comparison

This part is about an earlier commit, `4e81c21`.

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
[bench/README.md](../../bench/README.md) defines the figures.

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

# Where the time goes

`bench/run night --seed 301` at `cbda6cc`, on the same kind of machine. These are all the runs made there. Each gave 40 right
answers, within the caps. The first also ran `perf` and polled every node's CPU time. The last was in a later
sitting, on a busy host: its cores waited 209 s for real ones, against 1 to 10 s in the others.

| nodes | kills | s | jobs an hour | share of limit | limit, GFlop/s | turnaround, median / p95, s | TFlop done | sent, GiB | idle, core s |
|---|---|---|---|---|---|---|---|---|---|
| 512 | 3 | 239.8 | 601 | 41.4% | 1,005 | 70.9 / 205.6 | 98.3 | 795 | 930 |
| 512 | 0 | 206.5 | 697 | 44.0% | 1,100 | 57.4 / 174.9 | 94.0 | 782 | 781 |
| 1,000 | 3 | 220.8 | 652 | 39.8% | 1,134 | 64.6 / 187.2 | 100.5 | 744 | 841 |
| 512 | 3 | 270.7 | 532 | 38.7% | 953 | 82.4 / 232.2 | 95.3 | 772 | 1,628 |

- **25% of the limit is met.** A gain over the earlier 225 s is not shown: the machine's own limit was up to 18% lower.
- **That kills add at most 10% is not shown.** In seconds they added 16% and 31%. Against each run's own limit they added
  6% and 14%, and in flops 5% and 1%. One run without kills cannot separate them from the machine.
- **1,000 nodes** took 8% less time than the faster run on 512, or 4% more against their limits.

The first run's profile, in percent of all 32 cores:

| multiplying | idle | gathering and scattering tiles | the gangs' transport threads | etcd | the benchmark itself | planning | the rest, mostly sending from compute threads |
|---|---|---|---|---|---|---|---|
| 41 | 13 | 9 | 8 | 5 | 2 | 1 | 21 |

On a loaded Xeon, a job cost roughly its flops at 55 GFlop/s, and 2.3 CPU s for each GiB sent: about half each.

**Cores idle all night, not at its head or tail.** We expected the last job to finish on a corner. But the first 4 s lose
about 16 cores, the last 4 s at most 7, and in between 3 to 5 are idle whether 64 nodes compute or 145. Our guess, not tested,
is that Linux stops looking for an idle core at a wake-up once a cache's cores are about 85% busy. Five jobs, one run each,
left 4 to 6 cores idle as it is (31.5 s), 3 to 5 with computing at niceness 0 (29.7 s), and 2 to 5 with five threads to a core (29.8 s).
That settled nothing. The cause and its remedy were [found later](../decisions/idle-cores.md).

## How many threads to a core

Nine narrow jobs of the night (10.5 TFlop, about 32 s) on 80 nodes and 8 cores, on each of 16 virtual machines. Each ran four
settings in rotation, twice over. These are medians, with quartiles, of the ratio to three threads on the same machine.
All 128 runs were right.

| | time | median turnaround | bytes |
|---|---|---|---|
| 1.5 threads | 1.02 (0.98 to 1.06) | 0.77 (0.71 to 0.82) | 0.90 |
| **2 threads** | 0.99 (0.93 to 1.10) | 0.79 (0.69 to 0.89) | 0.95 |
| 8 threads | 1.10 (1.03 to 1.15) | 1.03 (0.95 to 1.14) | 1.11 |
| 3, with time slices of 20 ms in `SCHED_BATCH` | 1.02 (0.95 to 1.06) | 1.03 (0.93 to 1.19) | 1.00 |
| 3, but jobs grow only up to 1.5 | 1.00 (0.94 to 1.11) | 0.97 (0.87 to 1.04) | 0.91 |
| 3, with plans for the whole cluster | 1.01 (0.95 to 1.06) | 1.02 (0.96 to 1.27) | 1.00 |

Two threads finish as many jobs as three, and each a fifth sooner. Eight is what the old floor of 64 nodes gave such a host,
so the floor is now 32. Longer time slices changed nothing. Two against three has not been compared on 32 cores.

# Against the baseline, again

**The median night took 244.4 s at `5cade80`, against the baseline's 288.4 s: a ratio of 0.848. That gain, 44 s, does not
exceed the spread of the baseline's own runs, 48 s.** The newer commit was faster on each seed, by 15%, 22% and 4%, and its
slowest run beat the baseline's fastest. So it is probably faster, by an amount that three seeds do not settle.

It was [run as before](#how-it-was-run), on the same kind of machine, with `bench/run night --seed S --timeout 540`. These seven
runs, in the order made, are all that were made. Each gave 40 right answers out of 40, within the caps. A night with `--kills 0`
was meant for every seed; there was time for only the first. Later commits, which change recovery and the use of the ledger,
were not timed. The baseline does not measure status requests or readiness.

| seed | commit | kills | s | jobs an hour | share of limit | limit, GFlop/s | turnaround, median / p95, s | sent, GiB | TFlop done | waiting for the host, s |
|---|---|---|---|---|---|---|---|---|---|---|
| 52201 | baseline | 3 | 288.38 | 499.3 | 33.2% | 1,041 | 129.2 / 271.0 | 952.7 | 94.54 | 12.7 |
| 52201 | newer | 3 | 244.42 | 589.1 | 37.2% | 1,097 | 105.3 / 216.4 | 774.5 | 98.48 | 7.4 |
| 52201 | newer | 0 | 247.20 | 582.5 | 45.5% | 886 | 109.1 / 227.4 | 744.9 | 95.85 | 17.8 |
| 52202 | baseline | 3 | 309.56 | 465.2 | 32.9% | 981 | 162.7 / 285.0 | 1,017.4 | 98.44 | 30.1 |
| 52202 | newer | 3 | 241.23 | 596.9 | 42.4% | 977 | 122.2 / 216.0 | 777.6 | 98.53 | 34.2 |
| 52203 | baseline | 3 | 261.70 | 550.2 | 33.9% | 1,126 | 87.1 / 236.1 | 979.9 | 94.77 | 1.4 |
| 52203 | newer | 3 | 250.78 | 574.2 | 33.7% | 1,180 | 82.6 / 229.4 | 853.7 | 100.32 | 3.2 |

| seed | commit | kills | status, p99 / worst, ms | ready, s | recoveries | planning, s | checkpoints, GiB | largest error | peak, MiB |
|---|---|---|---|---|---|---|---|---|---|
| 52201 | baseline | 3 |  |  | 3 | 29.7 | 2.9 | 2.7e-14 | 52.8 |
| 52201 | newer | 3 | 63 / 1,382 | 3.8 | 3 | 69.9 | 5.4 | 2.3e-14 | 52.1 |
| 52201 | newer | 0 | 65 / 959 | 4.6 | 0 | 70.1 | 5.4 | 2.8e-14 | 51.8 |
| 52202 | baseline | 3 |  |  | 3 | 37.6 | 6.6 | 2.7e-14 | 53.1 |
| 52202 | newer | 3 | 75 / 676 | 4.3 | 3 | 83.6 | 2.6 | 2.4e-14 | 54.8 |
| 52203 | baseline | 3 |  |  | 3 | 29.3 | 5.8 | 2.3e-14 | 51.3 |
| 52203 | newer | 3 | 67 / 1,709 | 4.2 | 3 | 73.8 | 6.5 | 2.4e-14 | 53.7 |

| median (range), with kills | baseline | newer | ratio of medians |
|---|---|---|---|
| seconds | 288.4 (261.7 to 309.6) | 244.4 (241.2 to 250.8) | 0.848 |
| jobs an hour | 499 (465 to 550) | 589 (574 to 597) | 1.180 |
| share of the limit | 33.2% (32.9 to 33.9) | 37.2% (33.7 to 42.4) | 1.120 |
| median turnaround, s | 129.2 (87.1 to 162.7) | 105.3 (82.6 to 122.2) | 0.815 |
| p95 turnaround, s | 271.0 (236.1 to 285.0) | 216.4 (216.0 to 229.4) | 0.799 |
| sent, GiB | 980 (953 to 1,017) | 778 (774 to 854) | 0.794 |

- **Met in every run:** 25% of the limit, and status requests under 250 ms at the 99th percentile. The worst request took 1.7 s.
- **That kills add at most 10% is still not shown.** In the one pair, the night with kills was 1% *shorter*, did 3% more flops and
  sent 4% more. But the limit read 19% lower before the night without kills, so against their own limits the kills added 22%.
  The limit is a brief measurement, and a poor yardstick: over the newer commit's four runs it spanned 886 to 1,180, and the times only 4%.
- **Less is moved:** 13 to 24% fewer bytes on every seed, which does exceed the baseline's spread.
- **Turnaround** was better on every seed, by less than the baseline's spread in the median. The p95 gained 55 s, against a spread of 49.
- **Worse on every seed:** planning took 2.2 to 2.5 times as long, and up to 6% more flops were done. On the quietest seed, 52203,
  the share of the limit was no better than the baseline's.
- **No gain over `4e81c21` is shown.** Its ratio to the baseline was 0.878, in a sitting when the baseline too ran faster.
