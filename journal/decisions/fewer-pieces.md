# Fewer pieces, on an aligned gang

## The problem

A night of 92f3e52a (seed 96001, 32 threads of a Zen 3, under `perf`) took 187 s. The same lattice step cost 26 core-seconds a TFlop on a gang of 2, 38 on 32 and 41 on 128, though its kernels took 18 or 19 in each.
On 32 members the rest was spread over a hundred functions, most of which run once for each *piece* of an exchange, on records that have left the cache since they were last used.

A row of a lattice of width 12 is two phases, and all nine block modes must change in the course of it. The planner changed one in the exchange that stays at home, and eight in the other.
That cuts each block into 256 pieces. The next output must fit the holes that those leave, and so was cut into 128.

The planner had its reason: it shaped the program for 29 nodes, and judged it on 32 and 33. Only on an *aligned* gang, here 32, do the last four modes choose no owner.

## The decision

Where nodes share cores, a wide job runs on its fewest nodes, or on the aligned size to which the allocator moves it. So the planner now builds one more program, for just that gang (`lay_out.cc`).
There an exchange at home may replace all the modes that choose no owner (`phase_search.cc`). Four and then five make 32 pieces twice.

| millions of pieces in one run | `lattice-00` | `-01` | `-02` | `-03` | `deep-04` |
|---|---|---|---|---|---|
| before | 17.3 | 9.5 | 4.8 | 6.5 | 2.0 |
| after | 11.2 | 1.7 | 1.0 | 1.2 | 1.0 |

The first third of both runs of `lattice-02`, with the engine alone, on 32 members that shared four busy cores of an Ice Lake held to AVX2. These are CPU seconds by `perf`, in one run each, without first touches of memory:

| | generated kernels | other vector code | the system | all else | all over the kernels |
|---|---|---|---|---|---|
| 92f3e52a | 28.6 | 9.9 | 7.1 | 11.8 | 2.01 |
| with all the small changes of the last section | 29.6 | 10.4 | 6.9 | 11.0 | 1.95 |
| **and the aligned program** | 30.1 | 9.7 | 5.4 | 6.7 | **1.72** |

So by itself it gains 1.13 there. The cost model predicts only 1.03: it knows neither the cuts for the holes, nor that a piece costs some 2 µs on this machine.

**The price.** On any other gang the program sends more: `lattice-01` 81 GB on 31 nodes, where the old one sent 58 on 32. So it is not tried where each node has its own cores, since there gangs have any size, and bytes cross a network.
It must also be predicted to gain 2%. Deep circuits on 37 and 74 nodes now mostly take 32 and 64, for a predicted 5 to 9%. [In a night](../measurements/the-night-profiled-last.md) they gained 0 to 6%, and three wide lattices 12% each.

**Valleys.** After a valley the pieces were fitted to no holes, since the tensor is small there. But a block crosses a valley at once, while the pool is full. Three quarters of those pieces were scattered, into 50 stretches on average, and copied twice.
That was most of the `memmove` that [the last entry](fewer-passes.md) could not explain. They are now fitted to the tensor before the valley, which adds a fifth to the pieces of `lattice-00`. In `lattice-02` that took `memmove` from 1% of the time to 0.15%; the whole did not gain measurably.

## What did not gain

| | |
|---|---|
| Judging every size of block by its aligned gang | `deep-00` took 16 nodes for 19, and sent 8.6 GB for 11.8, in smaller blocks. Side by side it took 90.0 CPU s against 87.3. Hence the 2%. |
| Offering the new exchange to every thorough search | No plan took it, for the traffic on 29 nodes, and `lattice-06` ended with 2.6 million pieces for 0.7. |
| Moving an `Allocation` without a swap, and shifts for divisions in a `Projection` ("Make the records of a piece cheaper to move, place and join", and "Take back the cheaper moves and projections, which gained nothing") | 0.56 and 0.31 s before, and 0.57 and 0.41 after. We had taken cache misses for arithmetic. |
| Joining a block's magnitudes without a root for each | It had taken 0.5 s of the 57. Kept. |
| "Plan a phase's passes once, and not again for its cost", and its revert | The loads and tiny phases that each member repeats fell from 59 ms a run to 54, which is 0.15% of a night. |

Only costed: placing each arriving piece among the others of its block, so that no output need be cut for holes (0.5% of a night); and sharing the making of operands among the members (at most 2%).
