# The night, timed again

After [the first timing](checked-night.md), checked jobs came to [split their gates](../decisions/checked-splits.md), [diagonal gates were joined](../decisions/diagonals.md), and [planning was made cheaper](../decisions/planning-time.md).
**The checked night rose from 0.63 to 0.79 of the speed of fe8854a, which checks nothing. All but one of the targets are still missed.**

## The targets

Speed-ups over fe8854a, seed by seed: the median, and the range.

| `bench/run ...` | checked | target | `--verify no` | target |
|---|---|---|---|---|
| `night --plain` | 1.17 (1.15 to 1.24) | 1.25, **missed** | 1.77 (1.58 to 1.82) | 1.8, **missed** |
| `night` | 0.79 (0.73 to 0.79) | 0.85, **missed** | 1.08 (1.06 to 1.15) | 1.3, **missed** |
| `strip --plain` | 1.53 (1.52 to 1.57) | 1.7, **missed** | 2.20 (2.15 to 2.32) | 2.5, **missed** |
| `strip --plain --real` | 1.61 (1.56 to 1.63) | 1.8, **missed** | 2.30 (2.25 to 2.40) | 2.7, **missed** |
| `strip` | 0.68 (0.65 to 0.70) |  | 1.00 (1.00 to 1.01) | 1.4, **missed** |
| `deep` | 0.75 (0.73 to 0.79) |  | 0.98 (0.94 to 1.10) | 1.4, **missed** |
| `fat` | 0.64 (0.63 to 0.68) |  | 1.01 (0.98 to 1.01) | 1.0, met |

## Every run

On 32 virtual cores that ran nothing else, on a shared host. There was no warm-up, and no run is left out. Every answer was right, and every cap held. For each seed the oldest commit ran first.
`night` is at 5d63bf6, and the rest at 5f488ce, whose engine differs in the order search and in three repairs after faults. The nights ran on a Zen 3, and had three kills each. *Stolen* is the processor time that the host withheld.

| | seed | | seconds | median turnaround | TFlop done | GB sent | stolen, s |
|---|---|---|---|---|---|---|---|
| `night` | 70701 | baseline | 301.2 | 134 | 96.6 | 1008 | 100 |
| `night` | 70701 | fe8854a | 167.7 | 34 | 80.5 | 700 | 5 |
| `night` | 70701 | checked | 211.4 | 41 | 157.4 | 1003 | 2 |
| `night` | 70701 | unchecked | 146.2 | 23 | 79.2 | 658 | 1 |
| `night` | 70702 | baseline | 295.3 | 178 | 98.8 | 982 | 3 |
| `night` | 70702 | fe8854a | 174.5 | 26 | 79.7 | 685 | 1 |
| `night` | 70702 | checked | 220.2 | 49 | 153.7 | 950 | 1 |
| `night` | 70702 | unchecked | 164.0 | 27 | 79.5 | 671 | 1 |
| `night` | 70703 | baseline | 292.1 | 170 | 101.9 | 1045 | 1 |
| `night` | 70703 | fe8854a | 159.6 | 62 | 81.7 | 716 | 1 |
| `night` | 70703 | checked | 218.2 | 52 | 154.3 | 1004 | 2 |
| `night` | 70703 | unchecked | 148.3 | 26 | 75.0 | 634 | 1 |
| `night --plain` | 70711 | fe8854a | 168.2 | 41 | 78.7 | 681 | 15 |
| `night --plain` | 70711 | checked | 135.3 | 38 | 74.5 | 590 | 3 |
| `night --plain` | 70711 | unchecked | 95.2 | 25 | 39.6 | 422 | 1 |
| `night --plain` | 70712 | fe8854a | 148.9 | 28 | 80.0 | 669 | 1 |
| `night --plain` | 70712 | checked | 127.1 | 32 | 75.2 | 596 | 1 |
| `night --plain` | 70712 | unchecked | 81.7 | 15 | 37.4 | 394 | 0 |
| `night --plain` | 70713 | fe8854a | 150.9 | 25 | 79.4 | 692 | 1 |
| `night --plain` | 70713 | checked | 131.5 | 34 | 74.7 | 631 | 31 |
| `night --plain` | 70713 | unchecked | 95.3 | 19 | 38.4 | 417 | 19 |

One plain night took under 90 s, so its 30 s of arrivals may hide a little. It was not also timed with `--at-once`.

| seconds, seed by seed | first seed | older commit | checked | unchecked |
|---|---|---|---|---|
| `strip --plain`, against fe8854a | 70711 | 36.46, 35.87, 35.93 | 23.18, 23.56, 23.54 | 15.72, 16.32, 16.74 |
| `strip --plain --real`, against fe8854a | 70711 | 37.12, 35.93, 36.32 | 22.84, 22.99, 22.51 | 16.12, 15.97, 15.11 |
| `strip`, against fe8854a | 70721 | 17.97, 18.42, 18.72 | 26.32, 28.29, 26.66 | 17.96, 18.22, 18.69 |
| `deep`, against fe8854a | 70711 | 3.85, 4.27, 3.95 | 5.11, 5.43, 5.44 | 4.08, 3.89, 4.05 |
| `fat`, against fe8854a | 70721 | 11.48, 11.30, 11.77 | 17.84, 17.80, 17.27 | 11.37, 11.54, 11.62 |
| `night --small`, against the baseline | 70731 | 28.27, 23.37, 30.06 | 37.20, 25.34, 24.28 | 11.63, 17.48, 18.46 |
| `strip --small`, against the baseline | 70731 | 2.79, 2.71, 2.88 | 3.02, 3.03, 2.99 | 2.19, 2.08, 2.11 |
| `fat --small`, against the baseline | 70731 | 5.45, 5.74, 5.16 | 4.67, 4.72, 4.54 | 3.31, 3.23, 3.34 |

The plain strips and `deep` ran on the Zen 3, and the others on a Zen 5. The checked `night --small` did 28 to 38 TFlop, and the unchecked one 11 to 19. We did not look into that spread.

## A slowdown that was not there

The unchecked `night` had been at 1.27, and was now at 1.08. We suspected the new bound on passing, which acts only in nights of over two minutes. So f9efc91 and 5f488ce ran that night side by side, each on half of a Zen 5's cores, with no kills.
They took 146.8 and 146.9 s. On all its cores, with kills, they took 90 and 76 s, but the older one lost its largest job late.

That is probably most of the spread: where a kill falls changes a night's flops by up to a tenth, and fe8854a did 80 to 82 TFlop in these runs and 83 to 86 in the earlier ones. Three seeds do not fix such a ratio to better than a tenth.
We did not compare the two commits on the Zen 3.

## The profile

Both nights, checked, on the Zen 5 at 1e651a6, by `perf` with the kernel included. They took 116 and 72 s. The cores were idle for 3 and 6% of the time, which is left out here.

| % of the samples | `night` | `night --plain` |
|---|---|---|
| multiplying | 41 | 35 |
| the kernel: copies, zeroing the sockets' pages, TCP and switching | 21 | 22 |
| gathering, scattering and transposing tiles | 10 | 13 |
| the engine's other work: pieces, the pool, plans, messages | 12 | 12 |
| etcd | 5 | 6 |
| the checksum of messages | 3 | 3 |
| `malloc` | 3 | 3 |
| the benchmark's own Python; the error estimate; planning | 2; 2; 1 | 2; 2; 1 |

Multiplying runs at the rate of zgemm. Of the rest, the largest cost that was not needed was **work that every member repeated when it joined a gang**. By sampled call stacks, about 30% of the computing threads' allocations
were in checking the plan, and 20% in walking it for its memory bound. A plan is now checked once, when it is accepted, and members trust its digest. The walks allocate almost nothing.
We put that at 1 to 2% of a night, which is below what we can time.

| also considered | |
|---|---|
| Less garbage collection in etcd (`GOGC=400`) | Beside 512 idle nodes it used 0.75 of a core, not 0.82, and 447 MiB, not 187. One run each, on a busy host. Not kept. |
| Fewer renewals of leases | They are probably most of that 0.8, but they are the slack that a busy node needs. Not tried. |
| An early checkpoint for wide gangs | One kill cost the largest job 8 TFlop, or 5% of the night. But checkpoints for all long jobs would cost about what they save. Not built. |

## What holds the night back most

1. **The check,** which adds about 45%. It is a whole second contraction, at 0.6 of the first one's time. We know of no cheaper one that is as trustworthy.
2. **Moving bytes:** 400 to 1,000 GB a night, at about a processor second for each. A lattice must send its widest tensor once a row. RDMA, or shared memory between the nodes of one host, would take most of that off the processors.
3. **Waiting at the end of each phase.** A night fills those gaps with other jobs, but a single job idles for about a fifth of its time. The next idea is to begin a phase on a part of its input, which [changes the memory bound](overlap.md#large-nodes).

# The summary of these runs

## How the figures were taken

They are medians of three seeds, with the range in brackets, on 32 virtual cores of an AMD EPYC that ran nothing else: a Zen 3 with AVX2, or a Zen 5 with AVX-512. The versions ran in alternation.
Every answer was right and every memory cap held.
**They date from before [the bugs](../README.md#bugs) were fixed,** which [has cost time](what-the-fixes-cost.md).

## Against the last version that checked nothing

That version also computed everything in complex doubles. Seconds are from the first submission to the last answer.

| `bench/run ...` | machine | that version, s | checked, the default, s | `--verify no`, s | speed-up, checked | speed-up, unchecked |
|---|---|---|---|---|---|---|
| `night --plain` | Zen 3 | 151 (149 to 168) | 131 (127 to 135) | 95 (82 to 95) | 1.17 (1.15 to 1.24) | 1.77 (1.58 to 1.82) |
| `night` | Zen 3 | 168 (160 to 174) | 218 (211 to 220) | 148 (146 to 164) | 0.79 (0.73 to 0.79) | 1.08 (1.06 to 1.15) |
| `strip --plain` | Zen 3 | 35.9 (35.9 to 36.5) | 23.5 (23.2 to 23.6) | 16.3 (15.7 to 16.7) | 1.53 (1.52 to 1.57) | 2.20 (2.15 to 2.32) |
| `strip --plain --real` | Zen 3 | 36.3 (35.9 to 37.1) | 22.8 (22.5 to 23.0) | 16.0 (15.1 to 16.1) | 1.61 (1.56 to 1.63) | 2.30 (2.25 to 2.40) |
| `strip` | Zen 5 | 18.4 (18.0 to 18.7) | 26.7 (26.3 to 28.3) | 18.2 (18.0 to 18.7) | 0.68 (0.65 to 0.70) | 1.00 (1.00 to 1.01) |
| `deep` | Zen 3 | 4.0 (3.9 to 4.3) | 5.4 (5.1 to 5.4) | 4.0 (3.9 to 4.1) | 0.75 (0.73 to 0.79) | 0.98 (0.94 to 1.10) |
| `fat` | Zen 5 | 11.5 (11.3 to 11.8) | 17.8 (17.3 to 17.8) | 11.5 (11.4 to 11.6) | 0.64 (0.63 to 0.68) | 1.01 (0.98 to 1.01) |

**Where the networks are real, or are norms, a checked answer now comes sooner than an unchecked one did.** Where they have no such structure, Harrow is about as fast as it was, and the check is paid in full.

| | that version | checked | `--verify no` |
|---|---|---|---|
| `night --plain`, correct jobs an hour | 954 | 1,095 | 1,513 |
| `night --plain`, median turnaround in seconds | 28 | 34 | 19 |
| `night --plain`, flops really done, as a share of the limit | 47% | 51% | 37% |
| `night`, correct jobs an hour | 859 | 660 | 971 |
| `night`, median turnaround in seconds | 34 | 49 | 26 |
| `night`, flops really done, as a share of the limit | 44% | 65% | 47% |

*The limit* is the flop rate of zgemm on all cores, which `harrow limit` measured at about 1,100 GFlop/s. The checked times on this page are from when checks ran in single precision, whose flops cost half as much. [They are now in doubles](../bugs/N51-hidden-bias-of-short-sums.md), so add about a quarter.

- Checking makes `night --plain` 1.42 times as long, and `night` 1.45 times.
- The night's three kills [added 6 to 11%](checked-night.md#three-things-that-these-runs-decided) when that was last measured.
- `strip --plain` runs on 7 nodes of 128 MiB, where it needed 12.
- [On 32 separate machines](overlap.md#against-fe8854a) it is 1.6 times as fast unchecked. The disguised `strip` takes about as long there as before: the links set its pace.

To repeat a row, copy `bench/` over a checkout of fe8854a, and run `make build` in both. Then, for three seeds S:

    bench/run night --plain --seed S               # in each checkout
    bench/run night --plain --seed S --verify no   # in the newer one

## Against the baseline

[The baseline](baseline.md) is the first complete version, whose commit is in `bench/BASELINE`. The same commands run in a checkout of it.

| `bench/run ...` | machine | the baseline, s | checked, s | `--verify no`, s | speed-up, checked | speed-up, unchecked |
|---|---|---|---|---|---|---|
| `night` | Zen 3 | 295 (292 to 301) | 218 (211 to 220) | 148 (146 to 164) | 1.34 (1.34 to 1.42) | 1.97 (1.80 to 2.06) |
| `night --small` | Zen 5 | 28.3 (23.4 to 30.1) | 25.3 (24.3 to 37.2) | 17.5 (11.6 to 18.5) | 0.92 (0.76 to 1.24) | 1.63 (1.34 to 2.43) |
| `strip --small` | Zen 5 | 2.8 (2.7 to 2.9) | 3.0 (3.0 to 3.0) | 2.1 (2.1 to 2.2) | 0.92 (0.89 to 0.96) | 1.30 (1.27 to 1.36) |
| `fat --small` | Zen 5 | 5.5 (5.2 to 5.7) | 4.7 (4.5 to 4.7) | 3.3 (3.2 to 3.3) | 1.17 (1.14 to 1.22) | 1.65 (1.54 to 1.78) |

