# Slabs and the mirror: fewer trips through memory in sectors

*[Sectors against their aims](sector-traffic.md) has later figures.*

**The problem.** [Sector tiles](sector-tiles.md) gained 1.4 to 10 times over the dense engine, against aims of 2 to 25. In a profile of `bench/run hubbard` the computing threads spent 23% in scattering tiles, 11% in gathering them,
10% in copying blocks to and from pieces, and only 24% in arithmetic. And the dense engine halves a complex norm by its real form, which sectors could not.

## Where it stands

`bench/run NAME --verify no`, against the same with `--no-symmetry`: 32 nodes on 32 virtual cores of an AMD EPYC that ran nothing else. Times are `running_seconds`: the median of three runs in sectors, and one dense run.
The dense runs predate "Keep real and imaginary parts apart in tiles", which made dense plans faster. Aims are in brackets.

| workload | seconds | gain | MiB sent | gain | flops gain | largest tensor, gain | a node's peak, MiB |
|---|---|---|---|---|---|---|---|
| `z2` | 2.50 against 4.36; 2.08 after two later changes, on another host | 1.7, then about 2.1 (2) | 13,674 against 27,514 | 2.0 (1.9) | 4.0 | 2.0 | 28 against 38 |
| `u1` | 1.21 against 13.0 | 10.8 (7) | 6,836 against 32,506 | **4.8** (5) | 27 | **4.9** | 51 against 106 |
| `half-filled` | 0.74 against 4.16 | **5.6** (7) | 1,475 against 6,504 | **4.4** (5) | 20 | 6.0 | 33 against 56 |
| `hubbard` | 0.54 against 26.8 | 50 (25) | 2,064 against 40,981 | 20 (15) | 168 | 16 | 24 against 131 |

The largest tensor is the plan's, with its padding. **Peaks miss their aims:** they include 11 MiB for the process, and three more blocks, as each node has only one of its own.
From submission to answer, with planning, the gains are 1.5, 8.1, 2.8 and 28.

**The roofline** is memory. `z2` makes about 150 passes and 62 exchanges of 268 MB. Each reads it, reads the lines that it will overwrite, and writes: 172 GB in 2.5 s, or 69 GB/s. Its arithmetic would take 0.3 s.
`half-filled` moves 24 GB in 37 passes and 11 exchanges, or 0.35 s at that rate. The rest was not profiled there; every node repeats the tables and the 3,400 small products.

Real norms of 16 rows on two threads of the same machine, single runs, with planning:

| family, width | seconds | symmray | YASTN |
|---|---|---|---|
| Z2, D=2, 11 | 0.58 | 6.8 | 15 |
| Z2, D=4, 5 | 0.56 | 7.1 | 5.7 |
| U(1), D=3, 7 | 0.63 | 4.9 | 6.5 |
| U(1), D=4, 6 | 1.97 | 31 | 45 |
| U(1), D=7, 4 | 2.95 | 29 | |
| U(1)×U(1), D=4, 6 | 0.99 | 5.6 | 12.7 |

The peers' times are the earlier ones, from two cores of another machine. YASTN could not be installed again.
Two rows were repeated for both on one overloaded machine, in CPU seconds: U(1), D=3 took 2.9 against symmray's 24 or more, and U(1)×U(1) 4.2 against 37.

## The changes

Times "on one core" are CPU seconds of the `--small` workloads, single runs on an overloaded machine.

| change | gain by itself |
|---|---|
| **Cut legs outermost** (`storage.h`). A piece is then a list of slabs, which passes read and write in place. Spectators are walked in fused levels, once for each run of lanes. | On one core: `z2` 6.2 s to 4.5, `half-filled` 2.7 to 2.1. |
| **The mirror.** A cut deals only one of each state and its image. The sender conjugates and permutes half of its slabs. | Flops 0.51 to 0.54 times. With the first change, on one core: `u1` 8.6 s to 4.0, `hubbard` 2.4 to 1.6. |
| Dealing a norm's few states by weight (`hands.cc`) | `hubbard` sends 2.02 GiB in place of 2.22. |
| Passes that spare a few legs for a whole light cone | `half-filled`: 21 exchanges to 12, and 2.87 GiB to 1.44. |
| A phase that ends for its tables' size keeps its cut | None alone. It was the wrong guess at why circuits had short phases. Light cones and tapes need it. |
| Whole lines written past the caches | `z2` 2.73 s to 2.36. Only Z2's stretches are aligned. |
| Tiles of 2^14 states for Z2, not 2^13 | `z2` 2.36 s to 2.08. On one core the smaller had won, but 32 cores lack bandwidth and not cache. |
| The mirror in place of the real form, for Z2 with bonds of 3 or more | Complex, D=4: 5.1e10 flops against 2.1e11. The real form had hidden the symmetry. |

The check turns each leaf by a random phase, after which a norm is Hermitian only up to their product. So images are multiplied by its square. Checked runs take twice the unchecked time.

## What lost

| attempt | result |
|---|---|
| "Request a sector tile's cache lines from within the last tile's products" | `z2` 2.66 s against 2.60 without, `u1` 1.17 against 1.23, `half-filled` 0.72 against 0.75. Bandwidth is short, and not latency. Reverted. |
| "Give short products in sectors several sums at once" | 2.60, 1.23 and 0.75 s against 2.50, 1.21 and 0.74. Reverted. Generated kernels were therefore not built. |
| "Fill small sector tiles with spectators" | Within the noise on three jobs with environments. Reverted. |
| `half-filled` with tiles of 2^12 states; with 2 spared states for each block, not 4 | 0.85 s; 0.73 s and 12% more bytes. |
| `z2` in 64 blocks, not 32 | 2.42 s against 2.36. |

**Z2 by rewriting,** with charges as hyper-indices, was timed through a prototype in Python, on two threads. Seconds:

| norm of 16 rows | sectors | rewritten |
|---|---|---|
| D=2, width 11, real | 0.47 | **0.31** |
| the same, complex, in the real form | 0.58 | **0.30** |
| D=4, width 5, real | **0.44** | 0.58 |

So it wins for D=2 on a few cores, where it gets the dense kernels. On 32 cores both would move the same bytes, and it cannot use the mirror, so it was not built into the engine.

## What was checked

Without a cluster, 2,200 seeded random networks agree with numpy: a quarter each of plain ones, norms, environments and slices, with near misses among them. Of those, 2,012 ran in sectors.
200 random abelian and fermionic ones agree with symmray.
On gangs of up to five, `HARROW_SYMMETRIC_CASES=240` draws 720 networks. One norm, of seed 109, missed the test's 1e-11 with an error of 2.2e-11. Its given order is to blame: dense tensors are off by 3.2e-11 along it.

## What remains

1. **Padding is sent.** With 136 states on 32 blocks, pieces are padded by a fifth. Sending only their entries would bring `u1` to 5.8 times fewer bytes.
2. **Fermions get no mirror,** nor the real form, so a fermionic Z2 norm of 11 × 20 takes 1.7 times the flops of a bosonic one. On one loaded core it ran 1.1 times as long, within the aim of 1.2, but converting and planning it took 0.5 to 1 s more.
   On a cluster, where bytes decide, the mirror should gain nearly twice, and that aim would be missed.
   By a calculation that was not checked, a crossing (-1)^(P k) is Hermitian after a factor i^(P P'), where P and P' are the double bonds' parities, and those factors are a gauge. But `find_mirror` refuses a bond on three tensors.
3. A norm whose charges have a factor that the mirror does not negate gets no mirror either.
4. Open legs in the middle of a strip are carried to its end.
5. Sector plans have no audit, so they are always checked by a second run in doubles.
