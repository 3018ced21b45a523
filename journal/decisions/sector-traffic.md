# Sectors against their aims: padding, chunks and light cones

**The problem.** After [slabs and the mirror](sector-slabs.md), U(1) and the half-filled circuit missed their aims for bytes, the circuit missed that for time, and `night --symmetric` was at 3.0 times e27441a8 in place of 4.

## Where it stands

32 nodes on 32 virtual cores of a Zen 3 that ran nothing else, unchecked, against `--no-symmetry` on the same build. Times are `running_seconds`: the mean of two runs, but one dense run for the last two. Aims are in brackets, and misses in bold.

| workload | seconds | gain | MiB sent | gain | a node's peak, MiB |
|---|---|---|---|---|---|
| `z2` | 2.46 against 4.62 | **1.9** (2) | 13,712 against 27,551 | 2.0 (1.9) | **30 against 28** |
| `half-filled` | 0.73 against 2.72 | **3.7** (7) | 1,373 against 6,508 | **4.7** (5) | **32 against 49** |
| `u1` | 1.20 against 11.8 | 9.8 (7) | 5,815 against 32,457 | 5.6 (5) | **46 against 99** |
| `hubbard` | 0.52 against 24.8 | 48 (25) | 1,749 against 40,981 | 23 (15) | **22 against 126** |

`half-filled` [has since met its aim for bytes](#whole-light-cones), with 1,042 MiB or 6.2 times fewer. Its time was not measured again on a quiet machine.
That build still had the streaming that lost, below. The dense `u1` and `hubbard` had caps of 512 MiB, and all others 128 MiB.

**Memory** depends on how it is counted. These gains are from plans:

| | Z2 (1.9) | half filled (5) | U(1) (5) | Hubbard (15) |
|---|---|---|---|---|
| largest tensor, with its padding | 2.0 | 5.7 | 5.4 | 18 |
| fewest nodes of 128 MiB | 2.0 | **3.7** | **4.2** | **12.5** |
| fewest nodes of 4 GiB: width 17, 36 qubits, widths 8 and 8 | **1.7** | **4.3** | 6.3 | 19 |

A process takes 11 MiB, and a node holds about three blocks beside its own. The dense plan makes those small by having many blocks. A cut of two sites has only 136 states to deal, so in sectors each of 32 nodes has one block.
A peak five times lower would leave `u1` 9 MiB for its 9.6 MiB of entries, so that aim cannot be met at this size.
Whole nodes are also coarse. Against 11 and 25 dense ones, the aims ask for two and one, and neither then has room for its padding. `u1` needs 6 nodes, and would need 5 if a phase took one block of workspace and not two (calculated).

**The rooflines.** Where both engines are bound by memory, time gains what bytes gain: 2 for Z2, and 6.45 for 26 half-filled qubits. The circuit's 30 passes and 9 exchanges move about 19 GB, or 0.28 s at the 69 GB/s measured earlier.
The aim is 0.39 s. But every member also repeats the tables and 3,400 small products, as the dense plan's members do, and a gate's blocks have one to three terms, so the kernels do little but load and store.
In a night's profile, sector passes spent 53% in products, 39% in moving tiles and finding their addresses, and 8% in measuring them.

## The night

A profile (seed 95004, 155 s on a busy host) showed that the 22 jobs in sectors took only 620 of 4,960 core-seconds. Our guess that they, or their fixed costs on large gangs, were to blame was wrong.
1,835 went to `multiply_carefully`. Three *dense* Clifford circuits had failed their probe, and the check in doubles that followed took five times as long as the answer, because only run 1 sampled its care.

With that mended, and the other changes of that time, the night took 91.4 s, with all 40 answers right and a profiler running. e27441a8 had taken 382.2 s for that seed on another host, whose zgemm was 6% faster. That is 4.2 times, from one run of each.
Sectors are now 21% of it, large products 22%, the six dense circuits 37%, and idle cores 9%.

## Beside other libraries

`python -m bench.peers.symmetric`, on two cores of an overloaded Ice Lake. Harrow ran before and after each peer, and its times include conversion and planning. All values agreed to the ten digits printed.

| family, width | Harrow, s | symmray 0.5 | YASTN 7a45adcc | the faster peer over Harrow's slowest |
|---|---|---|---|---|
| Z2, D=2, 11 | 0.46 to 0.99 | 19.6 | 21.1 | 20 |
| Z2, D=4, 5 | 0.44 to 0.51 | 8.1 | 7.8 | 15 |
| U(1), D=3, 7 | 0.71 to 1.12 | 11.9 | 11.0 | 9.8 |
| U(1), D=4, 6 | 2.9 to 5.3 | 58 | 59 | 11 |
| U(1), D=7, 4 | 6.2 to 9.2 | 133 | 124 | 13 |
| U(1)×U(1), D=4, 6 | 1.6 to 1.9 | 22 | 19 | 10 |

The load may have slowed the peers more than Harrow. Against their earlier times on a quiet machine, Harrow's slowest here is still 3.0 to 11 times as fast.

## The changes

| change | gain by itself |
|---|---|
| **Hands trade states** (`hands.cc`). A piece's size is a quadratic form in two hands, so the heaviest hand swaps until no swap helps. | `u1` holds 377 MiB in place of 415, for 306 of entries. `hubbard`: 116 for 127. A narrower guess at the other legs gave 402 and 113. |
| **Padding is not sent.** Both ends compute a piece's length. | `u1`: 6,216 MiB to 5,815. `hubbard`: 1,915 to 1,749. |
| **Three sizes of spared legs,** ranked by bytes too | One shuffling of `half-filled`, with padding: 1.67 GiB to 1.33. Without it, seeds 0 to 3 plan 1.34, 1.12, 0.91 and 1.22 GiB. So the timed seed, 0, is the worst of them. |
| **Chunks.** Z2's two tiles take 1 MB, twice a Zen 3's L2. A few steps now run on 600 rows at a time. | `z2` 2.75 s to 2.46, `half-filled` 0.92 to 0.73, `u1` 1.33 to 1.20, `hubbard` 0.65 to 0.52. With 300 rows: 2.55, 0.80, 1.27, 0.64. Nothing on an Ice Lake, whose L2 holds the tiles. |
| Flat walks (`Walk::Route`), shared deals, and sectors found without branches (together) | One core, noisy: U(1)×U(1) lattices 2.1 s to 1.4 and 2.0 to 1.2; U(1) 0 to 25%; Z2 0 to 14%. |

## Whole light cones

A log of the phases showed some of 60 to 80 steps, and between them scraps of 7 to 12. We had blamed the greedy choice of light cones. But the cones were good, and the phases did not follow them.
Where five legs had been spared, a cut often took seven, for less padding. It then ended within the cone, and the next cut could not have those five again.

| planned GiB, means of four seeds | 2 × 13 | 3 × 9, on nodes of 64 MiB | 5 × 5 |
|---|---|---|---|
| as it was | 1.38 | 4.22 | 1.80 |
| **a cut has no more legs than were spared** | 1.04 | 4.33 | 1.48 |
| **and qubits may enter out of turn** | 1.04 | 4.00 | 1.37 |
| and no leg is spared twice in a row | 1.25 | 3.62 | 1.52 |
| and small tensors spare legs too | 1.05 | 4.58 | 1.54 |

The fourth row helps only some, so it became one of the three tries, in place of the largest cuts. The fifth was dropped.
On 32 nodes, `half-filled` with seeds 0 to 3 then sent 1,042, 943, 1,248 and 1,257 MiB: 5.2 to 6.9 times fewer than the dense 6,508 above. The first two had sent 1,452 and 1,156. Seed 0's peak rose from 32 MiB to 36.
Its processor time could not be told apart on a busy machine. Of it, 47% is short products and 35% moving tiles and finding their addresses. That is about 11 s, or 0.35 s on 32 cores, which alone is nearly the aim for its time.

## Inputs that nothing was tuned to

CPU seconds of `harrow.contract` on one thread, checked and with planning; single runs on a busy machine. Circuits were compared with a state vector, and the others with the dense engine. No error exceeded 2e-15.

| | by default | `symmetry=False` |
|---|---|---|
| 13 qutrits with gates on any pair; 21 qubits with gates on any three | 0.19; 0.25 | 0.74; 0.54 |
| 3 particles on 21 qubits, five of them open; Z3 on 21 qubits | 0.08; 0.24 | 0.49; 0.43 |
| Z4 and Z5 strips | 2.0; 1.5 | 49; 11 |
| spin 1 with D=5; U(1) on 7 × 7 | 1.9; 1.1 | 86; 5.2 |
| fermions: a triangular strip; the overlap of two states | 0.15; 0.25 | 0.13; 0.34 |
| fermions: a 4 × 6 torus; a 3 × 3 × 5 bar | **3.4; 18** | 0.44; 17 |

**The torus was a cliff.** Sectors took a rough order, and were compared only with the same rough order. One seed was predicted at 32 s, against 0.26 dense. An uneven order now gets a whole search, with the budget of the run in sectors.
That seed's plan takes 0.45 s, and the bar's fell from 31 s to 7.3. With another seed the bar's rose from 20 s to 23: a dense search may still find more.

**Refusals misled.** On four nodes, `u1` was told that 20 would fit it, which was the figure of its dense real form. It is now told 6.

## What lost

| attempt | result |
|---|---|
| "Stream a sector tile's long stretches wherever they begin" | `z2` 2.75 s against 2.55, `u1` 1.33 against 1.25, `half-filled` 0.92 against 0.84. `z2` should not have changed, so this is also the noise between two clusters. Reverted. |
| Tiles of 2^16 states, with chunks | `z2` 3.2 s against 2.46, `half-filled` 0.92 against 0.73. |
| "Try every ready gate as the first of a pass in sectors" | 27 to 29 passes against 27 to 31, and up to 2.1 GiB against 1.33. The best pass leaves scraps behind. Reverted. |
| Sparing no leg twice in a row; letting gates that enlarge the tensor overtake; sparing legs of small tensors too | On seven circuits, each moved the planned bytes by -4% to +9%. Not committed. |

## What was checked

2,167 seeded random networks were compared with independent references, after all the changes here, with near misses among them.

- 1,607 ran on gangs of one to five, against numpy in long double: 560 plain, 420 norms, 420 with environments and 207 in slices. Of those, 1,463 used sectors, and no value's error exceeded a quarter of its reported one.
- 560 abelian and fermionic ones agreed with symmray to 1e-11.

Only the norm of seed 109 missed 1e-11, as [before](sector-slabs.md#what-was-checked). It was off by 2.2e-11 and reported 9.0e-11, which a test now asserts.
An earlier 2,400 had their chunks forced down to 8 rows, so that small networks had them, and agreed too.

## What remains

1. The number of blocks is chosen before the light cones, and those by three greedy tries on one order. An exchange could also swap only some of the cut legs, as dense ones do.
2. Generated kernels for short products with AVX2. They were not worth building while tiles overflowed the cache.
3. Tables shared between the phases of a lattice. They were a quarter of the computing of small jobs that were forced onto 32 nodes. Bases would first have to be sorted by charge.
