# The ends of a sweep, and what else the night's plans had left

## The problem

[The planner without cliffs](planner-cliffs.md) had made the night's short lattices 2 to 4% dearer. Its repairs go to the dearest steps, and the
first and last rows of a strip never are. We looked for that loss, and for anything else that a better plan could save.

All figures are *predicted*, for the night's jobs as a busy cluster plans them: 512 nodes of 64 MiB that share 32 cores, of which a job expects a sixteenth.
*Work* is core-seconds on the job's fewest nodes, with the run that checks it. They are means of two seeds. Planning is measured CPU time, on a Xeon under a load of 50 to 150.

| before that planner → now | TFlop | sent, GiB | work, s | planning, s |
|---|---|---|---|---|
| 16 lattices | 46.6 → 44.0 | 415 → 399 | 2,537 → 2,409 | 10 → 14 |
| 12 deep circuits | 19.7 → 19.4 | 140 → 142 | 1,093 → 1,091 | 15 → 16 |
| 8 compact circuits | 19.3 → 19.4 | 76 → 69 | 1,011 → 996 | 26 → 18 |
| the night, with its 4 chains | 95.7 → 92.8 | 673 → 652 | 4,986 → 4,842 | 53 → 49 |
| the plain night | 44.6 → 43.7 | 380 → 385 | 2,453 → 2,423 | 36 → 33 |

A compact circuit's work varies by 20% and more with the seed, so that row shows no gain. The 16 lattices then ran on 200 nodes, with one killed. All were right to 6e-14, and no
node held more than 53.4 MiB.

## Two halves at each end

The first four or five rows are cheaper as two narrow halves, joined by one matrix product (`src/plan/order/ends.h`). [We had tried that before](cheaper-plans.md) and
removed it, since the product made jobs need up to 57% more nodes. This time one went from 13 nodes to 37. None of the three causes was the product itself:

- **Its window was sized by the largest block allowed,** and not by the blocks that the program had: 16 MiB where 2 would do. A minor multiply now has blocks of half the usual size, and a window of two.
- **A half of 4 MiB was replicated,** and a replicated value's place is kept for the whole job. Where such steps are rare and have room, they are now multiplies.
- **Any multiply lowered the layout's penalty for holding nodes,** which was meant for chains of large matrices. One lattice took 256 nodes to be 4% faster than on 128.

The search cannot foresee what remains of that cost, so the sweep with halves and the one without are both laid out.

| how the ends are ordered | work of the lattices, s | sum of their fewest nodes |
|---|---|---|
| as the sweep left them | 2,531 | 362 |
| by beams of 32 states | 2,428 | 344 |
| **by bisection and annealing** | 2,409 | 346 |

The second layout takes 0.2 to 0.5 s. For `strip` alone that is about what its ends save.

## A tensor that is never sent

The search charged each step for sending its widest tensor. But between a ket and its bra the tensor is up to three times as wide, and is never sent: the layout exchanges where it is
narrow. So a lattice with bonds of 2 and 3 kept its sites merged, at 4.46 TFlop where 3.21 were known. A step is now charged for the smaller of its input and its result, and that job takes 3.1 to 3.2.

## Rough orders of compact networks

Whether to [split a circuit's gates](splitting.md) is decided by the search's first round. On a split circuit of 318 tensors, one sweep cost 3.6e12 flops and another 5e10. Each takes 5 ms, so the first
round of a small, compact network now makes four. On 16 circuits the split one had seemed 1.2 to 115 times cheaper, and now seems 26 to 176 times cheaper.

## Annealing was waiting for the processor

A compact circuit's search, counted as 2 s, took 7. A profile put the time on single instructions, just inside and just after `log2`. xxHash and ISA-L return with the upper halves
of the vector registers in use, which the `xgetbv` instruction shows, and Intel's processors then stall at each change between SSE and AVX code. Reading a job's leaves was enough to leave the planner's thread so.
Clearing the registers after those calls (`src/base/vector_state.h`) brought it to 3 s.

## What did not pay

- **A longer search for compact circuits.** With 0.5 s each their work was 1,044 s; with the default, 934; with 20 s each, 913. The best that we saw for each, in all our runs, add up to about 850.
- **A new sweep in every round** for those circuits changed nothing beyond the noise.
- **Ranking layouts by their work on the fewest nodes,** when the cluster is busy, saved 0.3% of the plain night and nothing of the other.
- **Larger gangs for the deep circuits.** A power of two sends less only where the fewest nodes are just below one, and the allocator [already moves those](cheaper-exchanges.md).

## Left to do

- A square lattice's traffic is at the bound for sweeps, of one wide tensor for each row. The 5 × 5 circuits send 10 to 11 GiB, where a count of light cones suggests about 7.
- The first round alone leaves the deep circuits 3% dearer. The rest of their search spends about half of what it saves.
