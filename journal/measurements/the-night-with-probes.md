# The night with probes

`bench/run night --seed S`, with default settings, in alternation on 32 virtual cores of an EPYC with AVX2. The new commit is 8af7f2ff. Every run had 40 right answers and three recoveries, and held its caps.

| seed | e27441a8, jobs an hour | now | ratio | zgemm limits, GFlop/s | ratio as shares of those | TFlop done |
|---|---|---|---|---|---|---|
| 95001 | 382 | 660 | 1.73 | 749, 928 | 1.39 | 151, 150 |
| 95002 | 534 | 842 | 1.58 | 1,142, 1,291 | 1.39 | 153, 152 |
| 95003 | 542 | 790 | 1.46 | 1,296, 1,174 | 1.61 | 152, 153 |

**The aim of 2 is missed.** The host was busy during the first old run, whose cores waited for 690 s in all, so that ratio is too high.
Since [the last timing](the-night-in-format-7.md), which gave 1.13, came the probe, kernels with their parts apart, a quieter ledger and a new allocator. None of them was timed alone on a night.

## A worse run

An earlier commit, 3e5beba5, took 324 s for seed 93001 with `probe=True`, under `perf`, on a host whose cores waited for a tenth of the time. All three kills struck the job of 128 nodes, which then did 30 TFlop in place of 20.
That night saved 62 GB of checkpoints, where the three above saved 0.7 to 8. The difference was not examined.

| % of all cores in that run | |
|---|---|
| computing threads | 82.8 |
| of those: large products; copying tiles; copies between processes | 6.6; 5.6; 3.0 |
| of those: the screen for lopsided sums, and careful sums; seals, folds and the floor | 4.5; 5.4 |
| etcd | 3.4 |

## Other nights

Single runs at 1047c3e4, on one host. Every answer was right.

| | e27441a8, s | now, s | ratio | aim |
|---|---|---|---|---|
| `night --plain`, seed 95005 | 336 | 191 | 1.76 | 2 |
| `night --symmetric`, seed 95004 | 382 | 127 | 3.01 | 4 |
| `night --crowd`, seed 95006, with three kills | | 196 | | |

In the crowded night 95% of the quick jobs were answered within 2.1 s, and the sweep took 4.5 s. At 3e5beba5, with seed 94001 and on another host, the symmetric night took 88 s.

## Timed again

After [fewer passes](../decisions/fewer-passes.md) and [guards within them](../decisions/guards-in-passes.md), at 51516f5f with three threads to a core. That is before [N990](../bugs/N990-small-terms-round-one-way.md)'s fix, which takes more care.
The runs alternated on one Zen 3, in this order. Each had 40 right answers and three recoveries, and held its caps.

| seed | seconds, e27441a8 and now | jobs an hour | ratio | zgemm limits, GFlop/s | seconds that the cores waited for their host |
|---|---|---|---|---|---|
| 97001 | 434.0, 238.8 | 332, 603 | 1.82 | 735, 772 | 1,175, 241 |
| 97002 | 274.4, 151.8 | 525, 949 | 1.81 | 772, 1,297 | 29, 1 |
| 97003 | 244.9, 154.8 | 588, 930 | 1.58 | 1,298, 1,340 | 2, 1 |

The host grew quieter through the first two pairs, which flatters them. **So the gain is about 1.6, and the aim of 2 is missed.** In the first new run a node's peak was 0.4 MB above its plan's bound, as [N986](../bugs/N986-the-bound-leaves-out-tls-and-planning.md) allows.

Further nights of the same commit, each with three kills and three recoveries:

| | seeds | seconds | right |
|---|---|---|---|
| `--small` | 97011 to 97013 | 40.2, 35.2, 38.5 | [39](../bugs/N993-a-planner-was-taken-for-crashed.md), 40, 40 |
| `--at-once` | 97021 to 97023 | 229.8 on a busy host, 208.1, 169.0 | all |
| `timeline --small --full-cluster` | | 67.5 | all |
| `--plain` | 95005 | 109.5 | all |

e27441a8 had taken 336 s for that plain night, on another host. Real jobs were still probed in it, which [they no longer are](../bugs/N992-real-probes-odds.md).
