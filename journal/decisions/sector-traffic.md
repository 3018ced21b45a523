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

That build still had the streaming that lost, below. The dense `u1` and `hubbard` had caps of 512 MiB, and all others 128 MiB.

**Memory** depends on how it is counted. These gains are from plans:

| | Z2 (1.9) | half filled (5) | U(1) (5) | Hubbard (15) |
|---|---|---|---|---|
| largest tensor, with its padding | 2.0 | 5.7 | 5.4 | 18 |
| fewest nodes of 128 MiB | 2.0 | **3.7** | **4.2** | **12.5** |
| fewest nodes of 4 GiB: width 17, 36 qubits, widths 8 and 8 | **1.7** | **4.3** | 6.3 | 19 |

A process takes 11 MiB, and a node holds about three blocks beside its own. The dense plan makes those small by having many blocks. A cut of two sites has only 136 states to deal, so in sectors each of 32 nodes has one block.
A peak five times lower would leave `u1` 9 MiB for its 9.6 MiB of entries, so that aim cannot be met at this size.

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

## What lost

| attempt | result |
|---|---|
| "Stream a sector tile's long stretches wherever they begin" | `z2` 2.75 s against 2.55, `u1` 1.33 against 1.25, `half-filled` 0.92 against 0.84. `z2` should not have changed, so this is also the noise between two clusters. Reverted. |
| Tiles of 2^16 states, with chunks | `z2` 3.2 s against 2.46, `half-filled` 0.92 against 0.73. |
| "Try every ready gate as the first of a pass in sectors" | 27 to 29 passes against 27 to 31, and up to 2.1 GiB against 1.33. The best pass leaves scraps behind. Reverted. |
| Sparing no leg twice in a row; letting gates that enlarge the tensor overtake; sparing legs of small tensors too | On seven circuits, each moved the planned bytes by -4% to +9%. Not committed. |

## What was checked

1,800 seeded random symmetric networks on gangs of one to five were compared with numpy: 600 plain, 450 norms, 450 with environments, and 300 drawn for slices, of which those with up to 25 slices ran.
600 abelian and fermionic ones were compared with symmray. Chunks were forced down to 8 rows, so that small networks had them.
All agreed, but for the norm of seed 109, which [again](sector-slabs.md#what-was-checked) missed the test's 1e-11.

## What remains

1. A search over light cones and orders together, in place of three greedy tries on one order. An exchange could also swap only some of the cut legs, as dense ones do.
2. Generated kernels for short products with AVX2. They were not worth building while tiles overflowed the cache.
3. Tables shared between the phases of a lattice. They were a quarter of the computing of small jobs that were forced onto 32 nodes. Bases would first have to be sorted by charge.
