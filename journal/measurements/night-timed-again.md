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
