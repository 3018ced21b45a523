# What is left around the kernels

**Dense jobs now take 0.83 to 1.0 of the processor time that they did, and 0.95 in the median. The aim was 0.7, and is missed.** Most of what remains is three trips through memory, each near the speed of one core's memory.

## The problem

On the nights, multiplying is under half of the processor time. These jobs of `night --physical` ran unchecked at b35b0e38, under `perf`, on 48 nodes of 64 MiB that shared four cores. The figures are seconds of the computing threads.

| | gang | all | multiplying | tile copies | the system's copies | other system time | all else |
|---|---|---|---|---|---|---|---|
| `ground-d5` | 6 | 23.7 | 12.7 | 6.1 | 1.2 | 0.7 | 3.0 |
| `overlap-d3` | 4 | 28.9 | 13.3 | 9.3 | 2.0 | 1.0 | 3.3 |
| `kicked-grid` | 16 | 38.1 | 14.6 | 9.6 | 3.0 | 2.6 | 8.3 |
| `quench-d3` | 12 | 84.7 | 45.3 | 19.3 | 3.8 | 2.2 | 14.1 |
| `overlap-d2` | 8 | 95.8 | 47.3 | 15.7 | 8.6 | 7.1 | 17.1 |

We had expected bookkeeping to be the largest removable part. It was not: `malloc` took 1 to 3%, and packing operands and building a `TileWorker` for each block about 1%. In six jobs, 0 to 7% of the bytes went through a staging area.
The largest was copying tiles element by element, into cache lines that several tiles share.

## How it was timed

The machine was an Emerald Rapids whose load varied one program's time by 40% from minute to minute. So two builds always ran **at the same time on the same cores**, and their processor times were compared.
*Replayed* figures are for 8 to 12 runs of a job, drawn by their cost from a real cluster, on random numbers from cold memory; they repeat to about 1%. Two clusters side by side repeat to about 4%.

## What gained

| change | by itself, as a share of the time before |
|---|---|
| **Lanes, and layouts between passes, are chosen by a cost of their copies** (`passes/copy_cost.h`), and tiles are read in squares | Replayed: `overlap-d3` 0.85, `ground-d5` 0.89, `kicked-grid` 0.94, plain deep circuits 0.96 to 0.98, eight other jobs 0.98 to 1.00 |
| **The planner orders the modes of each piece** for its writer and its reader (`tensor/piece_order.h`) | Timed only with the first, on clusters: `overlap-d3` 0.84, `ground-d5` 0.92, `kicked-grid` 0.94, and the plain `lattice-02` 0.93, for which the first alone gave 0.99 |
| **A panel pass copies as a tile pass does,** and writes each chunk at once, to lines that it has requested | Replayed: `quench-d3` 0.97 and the plain `lattice-08` 0.95, with AVX-512 and AVX2 |
| **A product screens each strip once,** not for every panel, and adds its edge patches in place | 0.96 to 0.98 for the chains' blocks, with both instruction sets |
| **Products have 16 times larger blocks without a cluster** | Two products of 3,000³ on four threads: 7.1 processor seconds for 9.0, and 3.0 s for 5.2. On one thread, 6.3 for 6.8. These ran in turn. |
| Weighing sums several terms at once | Replayed: 0.994 |
| A tile that proves heavy is given up at that chunk | Not timed by itself, since random numbers have no such tiles |

**Lines that tiles share.** The old rule looked only at whether the innermost modes were a mixture. With bonds of 3 it would have had to take a spectator into the tile, which left too many lanes empty. Each line of the output was then written in three visits, a megabyte apart.
The cost now counts how often a line is fetched again, from the L2 cache and from beyond it. It never changes the order of the summed modes, so a stored plan adds the same terms in the same order. Only the dither between a panel's stretches of terms may differ.

**Heavy tiles.** A tile is weighed for the error estimate if it is much heavier than those before it, which showed only after all its steps had run. Random states have none. Real ones computed this share of their work twice:

| `kicked-crystal` | `ground-d3-cylinder` | `potts-critical` | `trotter-grid` | `ground-d5` | `overlap-d2` | plain `deep-11` |
|---|---|---|---|---|---|---|
| 13% | 10% | 8% | 3% | 2% | 0.2% | 0 |

The lattices were the small ones. Their full lengths gained less than these shares, so much of this may lie in their first rows.

## All together

Processor time of all the nodes, unchecked, over that of b35b0e38. The later build also has lifted checks, which these runs did not use. Plain and disguised lattices were cut to a fifth of their length. Every answer was right, to 1e-13. No whole night was timed.

| | AVX-512 | AVX2 | `--tcp-only` | two members of 1 GiB, with two threads |
|---|---|---|---|---|
| `overlap-d3` | 0.84 | 0.86 | 0.85 | 0.83 |
| `ground-d5` | 0.93 | 0.92 | | 0.89 |
| `kicked-grid` | 0.94 | 0.87 | 1.13, 0.96, 0.92 | 0.89 |
| `kicked-crystal` | 0.97 | 0.99 | | |
| `trotter-critical`, `ground-d3-cylinder` | 0.95, 0.94 | | | |
| `quench-d2`, `quench-d5`, `potts-critical` | 0.93, 0.99, 1.01 | | | |
| plain `lattice-02` | 0.83 | 0.96 | | |
| plain `lattice-08`, `deep-00`, `deep-11` | 0.97, 0.96, 0.95 | –, –, 0.97 | | |
| disguised `lattice-08`, `deep-11` | 0.93, 1.01 | | | |
| disguised `lattice-12` | 1.04, 0.97 | | | |
| `fat-03` | 0.98 | | | |

No gain depends on members sharing a host.

## What did not gain

Replayed unless it says otherwise, as a share of the time without. Each was a switch of a few lines.

| | |
|---|---|
| Cutting passes as if tiles of 8,192 rows ran at half speed, since with AVX-512 they lose their generated kernels | 1.01 to 1.06 on circuits, and 1.29 on `potts-critical`. At three quarters, 0.98 to 1.04. Another pass costs more than the portable kernels do. It would also change the workspace of stored plans. |
| No streaming stores, in the hope that the holes just read are still cached | 1.04, and 1.17 on two circuits. On a cluster 1.04 and 1.13. |
| No streaming between two passes | 1.00 |
| Requesting the next tile's lines during the later stages | 1.02. On a cluster 1.02 and 1.12. |
| No requests for a tensor of under 1.5 MB between passes | 1.01. With no requests at all, 1.14. |
| More steps in the first of two stages, to cover its requests | 1.00 |
| Chunks of 250, 512 or 1,024 lines, not 500 | 1.02, 1.00 and 1.02 |
| Small tiles filled to 256 or 4,096 rows, not 1,024 | 1.00 |
| A panel's lines listed lane by lane, in fewer instructions | 1.01 |
| Screening a product's patches term by term, to spare a check's careful sums | Not built: those sums are now lifted, and take 2% of a checked product. |

## The roofline

`kicked-grid` afterwards, in seconds of 35, with two threads to a core:

| | | its limit |
|---|---|---|
| multiplying | 13.2 | In the lattices the kernels make 40 to 50 real GFlop/s a thread. A core's two threads can make about 100. |
| writing tiles | 3.7 | Streaming stores, at the pace of one core's memory. |
| reading tiles | 2.4 | The lines come from the L2 cache, where the kernels have requested them. |
| the exchange's copy | 2.6 | 11.7 GB at 4.5 GB/s, from memory to memory. |
| checkpoints and the rest of the system | about 5 | They are hashed, coded, copied to sockets and written, every 5 s. These nodes were more crowded than a night's, so this is too much. |
| starting steps, listing lines, weighing | 2.9 | Its steps take well under a microsecond for each chunk. |
| all else | about 5 | No function has over 0.2. |

The first four are 63% of the job, and 75 to 80% of `overlap-d3` and `ground-d5`. So 0.7 of the old time would leave almost nothing for all the rest.
In a chain, adding each block product to its sum without bias takes 13% and packing 16%. Both fall only with larger blocks, which a node of 64 MiB does not hold.

## What is left to try

- **One cache line of padding after each piece** whose size is a power of two. Replayed, that gives 0.93 to 0.98 on circuits and plain lattices, half from reading and half from writing. The memory bound and the pool must count it, so the plan would have to say so.
- **Room for wide rows in a tile of 8,192,** by stages that write in place. About a tenth of a deep circuit's time is in the portable kernels.
- **Stretches for the answer's sums of over 256 terms.** Compensated sums take 6% of `ground-d3-cylinder`; such sums are the likely cause.
- **Reading a piece from its sender just before its pass,** which would save a trip through memory, within a host only.
