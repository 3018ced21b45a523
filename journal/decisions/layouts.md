# Layouts: from an order to a program

An order says which tensors meet. It leaves open how each is cut into blocks, where the exchanges fall,
and so how much is sent and how many nodes the job needs. Cyclops chooses step by step and sends 1.5 GiB
a site on `strip`. The aim here was 0.1 GiB a site (200 GiB in all), on as few as 12 nodes of 128 MiB.

Figures marked *predicted* come from the cost model; the section on it says how far to trust them. Runs
were single, on a 32-core machine that was busy with other work, so CPU times are good to about 15%.

## What was built

1. The tree is walked from the root. The user of a value says how it must be cut, and the stem that
   makes it ends with the exchange that delivers that. So no value is laid out twice by accident.
2. A stem's commuting steps are gathered into stretches that touch few modes (`reorder.cc`).
3. A shortest path over the places between steps cuts it into phases (`phase_search.cc`). Block modes are
   the spectators that live longest, and those that stay keep their positions.
4. A step whose smaller side is over four blocks is a multiply, on a grid of repeated cuts (`grid.cc`).
5. All this is repeated for a few block sizes. Each program is bounded and costed, and the best is kept.

| predicted | nodes × cap | block | exchanges | sent | fewest nodes | time to lay out |
|---|---|---|---|---|---|---|
| `strip` | 32 × 128 MiB | 4 MiB | 248 | 176 GiB | 12 | 0.25 s |
| `strip` | 12 × 128 MiB | 2 MiB | 435 | 187 GiB | 11 | 0.25 s |
| `deep` | 32 × 64 MiB | 2 MiB | 47 | 12 GiB | 16 | 0.14 s |
| `fat` | 64 × 64 MiB | 0.7 MiB | 26 | 115 GiB | 60 | 0.02 s |

Laying out 4,000 tensors holds 3.3–5 MiB. The aim was 0.1 s; the last, wider search (below) doubled it.

## Reordering commuting steps

An annealed circuit has its gates in no useful order. Seven deep circuits of the night, with blocks of
2 MiB, summed, predicted:

| order of the steps | exchanges | GiB sent | seconds |
|---|---|---|---|
| as the search left them | 515 | 259 | 26.3 |
| greedy: always the step that touches the least that is new | 283 | 118 | 19.3 |
| the best of 12 randomised tries for each stretch | 268 | 108 | 19.0 |
| greedy, first for a member's share and then for a block | 295 | 104 | 18.8 |
| **12 tries, first for a member's share and then for a block** | 281 | **89** | **18.2** |
| the same with 40 tries | 289 | 89 | 18.2 |

The wrong guess was that exchanges should be few. They should be cheap: the winner makes more of them,
but many change only the last block modes, which moves pieces inside a node and sends almost nothing.

A step may overtake others only if it widens nothing and meets no wider tensor than before, so width and
flops cannot rise. A step that widens moves together with the next few if they narrow the tensor again.
The capacity used for tiles made no difference between 2^10 and 2^12 elements.

## How many ways to remember in the phase search

The cost of a phase depends on the block modes before it, so one way to each place is not exact. A beam
(1339e3e) of 8 gained 0.4% on the sum of all night jobs, and was removed (9c29d51). That was the wrong
figure to look at: the sum hid gains of 4–10% on lattices whose phases are short, such as `strip` on 12
nodes. It came back for the winning block size alone, where it costs only one more build. `strip` on
12 nodes went from 55.2 s and 195 GiB to 52.8 s and 187 GiB, predicted. The first beam kept every way and
needed up to 7 MiB; ways are now freed when nothing follows from them.

## The block size

Large blocks make long phases. Small ones need less workspace and deal more evenly. `deep` on 20 processes:

| block | fewest nodes of 64 MiB | GiB sent (predicted) | CPU seconds (predicted) |
|---|---|---|---|
| 4 MiB | 19 | 14.9 (15.3) | 54.5 (50.9) |
| 2 MiB | 16 | 16.1 (16.6) | 57.5 (54.2) |
| 1 MiB | 14 | 18.7 (19.5) | 66.6 (61.9) |
| 0.5 MiB | 14 | 21.6 (22.3) | 79.1 (69.6) |

We expected blocks that fit the 2 MiB L2 cache to win. They do not: tiles already take care of the
cache. So the search starts from a quarter of the pool and halves until two sizes in a row are no better.
The score is the time on two neighbouring gangs, times a mild charge for the share of the cluster that the
job needs, times 1.5 for each of two failures that would pause it.

On `strip` this gives 256 blocks, so a member of 31 has nine where one of 32 has eight, and 31 nodes are
predicted 12% slower: short of the 10% aimed at. Twice the blocks would narrow that gap, but the search
finds them slower on the two sizes taken together. Predicted seconds:

| block | on 32 | on 31 | slower by |
|---|---|---|---|
| 16 MiB | 14.9 | 22.2 | 49% |
| 8 MiB | 15.2 | 18.9 | 25% |
| **4 MiB** | 16.0 | 17.9 | 12% |
| 2 MiB | 18.4 | 20.5 | 12% |
| 1 MiB | 21.2 | 23.8 | 12% |

So 4 MiB is already the fastest on 31 nodes, and smaller blocks do not even narrow the gap. Closing it
probably needs members that share a block, which is the executor's business.

A gang of one has no exchanges to save. With ample memory it first took blocks as large as the tensor,
and held 1.5 GiB for one of 512 MiB. Its blocks now stop at 4 MiB a thread; the bound is then 542 MiB.

## Multiplies

`fat`'s three matrices alone fill 40 nodes of 64 MiB. What is left decides the panels, and so the
traffic. Predicted, each on the smallest gang that fits:

| result blocks worked on at once | fewest nodes | GiB sent | seconds |
|---|---|---|---|
| all of a member's | 60 | 132 | 16.1 |
| 7 | 54 | 184 | 17.4 |
| 2 | 48 | 265 | 19.3 |
| 1 | 46 | 424 | 23.0 |

The search tries these and lets the score choose; with 64 nodes it takes the first. Where memory is ample
it also tries copies of the result (2.5D): a chain of 2 TB matrices on 512 × 256 GB then sends 813 TiB,
not 1.1 PiB, and needs 33 nodes, not 25. That is a prediction that cannot be checked here.

## The cost model and the bound, against runs

| run | processes | GiB sent (predicted) | CPU seconds (predicted) |
|---|---|---|---|
| `strip --small` | 16 | 16.0 (16.0) | 64.9 (54.2) |
| a lattice of width 2^21 | 4 | 0.9 (0.9) | 7.5 (8.5) |
| the same | 24 | 1.7 (1.7) | 12.3 (11.7) |
| a chain of ten multiplies | 16 | 18.1 (18.5) | 67.8 (57.7) |

The rates are the profile's defaults and the fixed costs in `src/plan/tunables.h` are guesses; nothing was
fitted. Waiting is hardly modelled. A lattice with hundreds of short phases, predicted at about 2 s, took
28 s on 24 nodes when the machine had three times as many busy threads as cores. The share that an exchange
sends comes from a formula, whose mean error against counting is 0.03 of the tensor.

In a cluster of 24 running `deep` with checkpoints, a plain member held 7.4–8.0 MiB outside its pool, and
the few with other duties up to 10.0. The bound allows 13: the allocator of 1,000 nodes idles 4.7 MiB
above a plain node, and may be a member too. The measured peak was 39.3 MiB, and the bound is about 8% more.

## A refusal's advice

"82 nodes would fit it" was false in 21 of 637 random refusals: with more nodes the program was shaped for
another gang, and the search for a block size stopped elsewhere. A job that does not fit is now last shaped
for the gang that its memory asks for, and the search's progress is judged without the nodes at hand. None
of the 637 is false now.

## Not done

- The block modes that a multiply wants are chosen without a look at those that its operand already has.
- Only a step's sizes decide between replicating an operand and a multiply. We tried moving that line by
  factors of 2 and 4 either way, keeping what was predicted faster. It changed no family's predicted time
  (the night's circuits on nodes of 64 MiB, its compact ones on 512 MiB too), so it was not kept.
- Laying out still takes 0.15–0.25 s, under 0.3% of the night. Its profile is flat: no function has over 5%.
