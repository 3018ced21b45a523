# The night with every answer checked

Commit fe8854a checked almost no answer. Now every job of the night runs twice, and the aim was to win that time back with real numbers, single
precision and leaner passes. **It was won back where the networks have structure, and not where they hide it.** This entry has every run, the profile, and what was tried.
[A later one](night-timed-again.md) has the final figures beside the targets.

## The nights

On 32 virtual cores of an AMD EPYC (Zen 3, AVX2) that ran nothing else, on a shared host. For each seed fe8854a ran first, with its own defaults and the new `bench/`, and then 0766172. There was no
warm-up, and no run is left out. All 40 answers were right in every run, every cap held, and three busy nodes were killed unless it says otherwise. *Stolen* is the processor time that the host withheld.

| | seed | | seconds | median turnaround | TFlop done | GB sent | stolen, s |
|---|---|---|---|---|---|---|---|
| `night --plain` | 50701 | fe8854a | 179.2 | 48 | 87.3 | 698 | 19 |
| `night --plain` | 50701 | checked | 153.1 | 35 | 88.7 | 622 | 53 |
| `night --plain` | 50701 | unchecked | 109.1 | 28 | 45.2 | 424 | 122 |
| `night --plain` | 50701 | unchecked, without the table of cores | 119.6 | 30 | 45.4 | 422 | 90 |
| `night --plain` | 50701 | unchecked, no kills | 98.3 | 21 | 43.6 | 413 | 5 |
| `night --plain` | 50702 | fe8854a | 178.4 | 57 | 82.5 | 733 | 15 |
| `night --plain` | 50702 | checked | 149.6 | 42 | 90.4 | 654 | 5 |
| `night --plain` | 50702 | unchecked | 102.9 | 25 | 45.9 | 432 | 4 |
| `night --plain` | 50702 | unchecked, without the table of cores | 111.3 | 30 | 45.7 | 448 | 3 |
| `night --plain` | 50702 | unchecked, no kills | 93.5 | 25 | 43.6 | 411 | 2 |
| `night --plain` | 50703 | fe8854a | 149.5 | 62 | 82.5 | 719 | 1 |
| `night --plain` | 50703 | checked | 138.9 | 45 | 91.8 | 653 | 1 |
| `night --plain` | 50703 | unchecked | 94.6 | 26 | 45.1 | 434 | 1 |
| `night --plain` | 50703 | unchecked, without the table of cores | 98.9 | 30 | 44.6 | 420 | 0 |
| `night --plain` | 50703 | unchecked, no kills | 89.3 | 23 | 43.7 | 400 | 1 |
| `night` | 50711 | fe8854a | 186.2 | 51 | 86.2 | 729 | 24 |
| `night` | 50711 | checked | 250.2 | 74 | 183.4 | 1069 | 2 |
| `night` | 50711 | unchecked | 146.4 | 26 | 78.2 | 639 | 1 |
| `night` | 50712 | fe8854a | 156.4 | 40 | 86.3 | 705 | 1 |
| `night` | 50712 | checked | 252.9 | 121 | 191.0 | 1020 | 1 |
| `night` | 50712 | unchecked | 123.8 | 31 | 74.4 | 619 | 1 |
| `night` | 50713 | fe8854a | 160.5 | 39 | 82.6 | 704 | 3 |
| `night` | 50713 | checked | 256.5 | 115 | 193.0 | 1068 | 1 |
| `night` | 50713 | unchecked | 125.2 | 28 | 74.2 | 614 | 1 |

Later commits changed the planner's search slightly, and one rule for checkpoints on full disks. They were not timed on the night.

## Three things that these runs decided

**The table of cores stays.** [It](../decisions/idle-cores.md) was to be deleted unless it gained 5%, and a1cc3b1 had removed it. Without it the plain night took 9.6, 8.2 and 4.5% longer, and the cores
stood idle for 600 to 840 s in place of 330 to 390. About 300 of those seconds are the cluster's start in each case.

**Three kills add 11, 10 and 6%** to the unchecked plain night, where the aim was 10. The first of those runs also lost 122 s to the host. The flops done twice are only 3 to 5%. An earlier first checkpoint was
costed and not built: one takes about 5 processor seconds for each GB, or 1% of a lattice's job, so three for each long job would cost about half of what they saved.

**Checking makes the plain night 1.45 times as long, and the disguised one 2.04 times.** The second is more because its shallow circuits are then contracted whole.

## Where the time goes

Half of `night --plain`, checked, on 12 cores of a Xeon with AVX-512, by `perf` with the kernel included. This was before [three multiplications](../decisions/three-in-passes.md) came back.

| | % of the samples |
|---|---|
| multiplying | about 40 |
| the kernel: copies, zeroing the sockets' pages, TCP and switching | about 20 |
| gathering, scattering and transposing tiles | about 8 |
| etcd, whose cost goes by the second and so weighs less on 32 cores | 6 |
| the transport's own thread, and the benchmark's own Python | 4 and 2.5 |
| the checksum of messages, `malloc`, and the running error estimate | about 2 each |

Multiplying runs close to the rate of zgemm, so only fewer operations gain there. Nothing else is large. What a profile by function hid, a table by job showed: some jobs did far more than they needed.

| found in that table | cure | |
|---|---|---|
| One shallow circuit did 17.8 TFlop, and not 0.2. | [No margin for splitting](../decisions/splitting.md#when-to-split). | It had depended on the luck of a rough order. |
| One lattice with bonds of 3 stayed complex: 8.3 TFlop and 58 GB, and not 4.1 and 28. | [Room for its merged sites](../decisions/real-norms.md#large-bonds) is counted on its own gang. | |
| The first and last rows of every lattice were swept like the rest. | [Two halves and a product](../decisions/sweep-ends.md). | 5% of the lattices' predicted time. |

## Wrong guesses

- **We took the first slow nights for a fault.** On a machine that was busy with other work, wide gangs ran seven times slower than predicted with a third of the cores idle, and checkpoints looked guilty.
  On a quiet one the same job met its prediction, and a checkpoint cost no more for each byte than at fe8854a.
- **The experiment's 65% of the limit did not carry over.** It had been compared with `harrow run`, where copying tiles was 42% of the time. In a cluster's phases it was already a tenth ([one kernel](../decisions/one-kernel.md)).

## What holds the night back now

*Since then, checked jobs [split their gates too](../decisions/checked-splits.md), and [changes of basis are sparse](../decisions/real-norms.md#large-bonds).*

1. **The check.** It takes half the time and half the bytes of the answer's run. In `night`, it also forbids the rounded splits that had made the eight shallow circuits nearly free.
   A split network could give the answer, with the whole one run once in doubles as its check. That would save a third of those jobs, but needs two plans in one job.
2. **Complex arithmetic,** which is no faster than at fe8854a. Half of the plain night's flops are circuits and matrix products, for which nothing has a real form.
3. **Moving bytes,** at 400 to 1,000 GB a night. [Sending without a copy](../decisions/cheaper-exchanges.md) is bounded at 5 to 10%. Lattices with bonds of 5 or 6 stay complex, because
   their changes of basis are applied as dense matrices, though each row has two entries.

## Single jobs, and the baseline

On 32 virtual cores of a Xeon (AVX-512) that ran nothing else, at 001c9e4. For each of the seeds 50721, 50722 and 50723 and each workload, the older commit ran first, then the newer one checked, then unchecked.
This machine's speed drifts: the three strips are the same work for fe8854a, and its times for them differ by a quarter.

| seconds, seed by seed | older commit | checked | unchecked |
|---|---|---|---|
| `strip --plain`, against fe8854a | 24.39, 21.39, 21.44 | 15.23, 13.97, 14.44 | 10.38, 10.43, 10.37 |
| `strip --plain --real`, against fe8854a | 22.72, 21.51, 21.34 | 13.77, 13.75, 13.82 | 8.62, 9.80, 9.61 |
| `strip`, against fe8854a | 18.66, 21.88, 21.92 | 29.68, 33.43, 32.68 | 23.15, 23.42, 22.75 |
| `deep`, against fe8854a | 3.11, 3.03, 3.10 | 3.81, 3.73, 3.59 | 3.25, 3.13, 3.12 |
| `fat`, against fe8854a | 15.08, 15.28, 15.55 | 21.18, 21.92, 22.10 | 14.20, 13.38, 14.66 |
| `night --small`, against the baseline | 22.46, 24.95, 24.81 | 27.93, 24.58, 24.60 | 15.55, 13.98, 15.17 |
| `strip --small`, against the baseline | 3.08, 3.03, 3.02 | 3.60, 3.57, 3.56 | 2.65, 2.64, 2.75 |
| `fat --small`, against the baseline | 6.45, 6.12, 5.55 | 5.76, 5.73, 5.39 | 3.95, 3.69, 3.65 |

The plain strips do a quarter of the flops and send half the bytes, and are only a little over twice as fast unchecked, so they now go at the pace of their bytes. Planning takes another 0.8 to 1.6 s of their 10.
