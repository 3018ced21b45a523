# A planner with no cliffs

The planner was level with the best known orders on public networks, and still lost a factor of 8 on the density matrix of two
neighbours, and of thousands on a strip with a hole. It refused most strips with a neck, and said that no number of nodes would fit them.
Its tests had only regular strips, with open indices only at one end.

The code is in `src/plan/order/` (begin with `sweep.h`) and `src/plan/make_plan.cc`. Ratios below are counts of flops, or predicted
times, against a sweep by hand that is laid out by the same code. They do not depend on the machine.

## Finding the cliffs

`bench/run cliffs` draws irregular networks of 13 families (`bench/planner/irregular.py`), each with the sweep that its coordinates give.
They are square, triangular or honeycomb; of one layer, of kets and bras, or of spins on hyper-indices. Half are planned for flops and half for time, on 64 nodes
of 64 MiB, but one in four gets the fewest nodes that its sweep fits. Of the first 130, the old planner refused 5 and planned 15 more at over 1.5 times the
sweep, up to 698 times.

Printing the width along each sweep showed three causes.

1. **A beam search is good only downhill.** The cheapest way to grow from a neck is an arc, which is twice as long as a row when it reaches the walls. The old
   search started from the narrowest cut that it could find, which is the worst place: everything from there is uphill. The same stretch is easy backwards.
2. **One running tensor had to go from end to end.** It carried open indices from their site to the end, and the mouth of a side arm along with it.
3. **Breadth-first distances follow long bonds,** and so fold a strip. One ladder's first order was 240 bits wide, where 26 were enough.

## What was built

- **The output is a tensor.** That closes the network, and a list of its tensors then costs the same in both directions. The tree is rooted at the output, so two
  sweeps meet there with no code for open sites. It replaced a special start for backward beams and a rule that kept them from the far end.
- **The dearest step is repaired,** again and again. The part of the tree around it, as far as a narrow tensor in each direction, is a small network. It is ordered by
  beams that go outwards from a minimum cut, and replaces the old steps if it is cheaper. Cost doubles with each bit, so the search finds holes and necks without knowing of them.
- **A drawing gives straight cuts** where the old order has none. The two slowest modes of diffusion recover the rows and columns of a room, wherever its doors are.
- **Bonds on no short cycle** are left out of distances and drawings.

## The steps that led there

| version | networks | refused | over 1.5 times |
|---|---|---|---|
| before | 130 | 5 | 15 |
| repairs of a list, from minimum cuts alone (3013ae0) | 260 | 3 | 8 |
| and drawings, and long bonds left out | 518 | 6 | 3 |
| repairs of the tree (a00fcb4), and searching again before refusing | 518 | 2 | 5 |

In the last three rows, nearly all the misses are on clusters with no node to spare, where the first bit too wide is a refusal.

**Minimum cuts alone were not enough.** In a room between two necks every minimum cut slides into a neck, and the cut that is needed, straight across the room, is a saddle.

**Our first drawings were chequerboards.** Chebyshev's polynomials soar below -1 as well as above 1, and a square lattice has an eigenvalue of -1. The results were still better
than with none, since the beams mended much, so the bug showed only in a printout of cuts 158 bits wide.

**A list cannot stand for a junction** (442c710, replaced in a00fcb4). We first repaired one list of all tensors, in which unconnected parts count as branches. Junctions and forks were half of
its failures. The beam saw the sum of all the waiting parts' widths, and a list must join two parts where they first touch, which is the widest place. A hill of the tree has the far parts as single tensors, which
can come anywhere in its list. The first round alone was over 1.5 times the hand in about 120 of 1,162 trials with the list, and in 41 with the tree, for two thirds of the effort.

**Tuning that first round** changed little. Of 2,324 trials, 38 were over 1.5 times; with a second search after each drawing 31, with beams of 16 states and not 8, 23, each for a quarter more effort.
Drawing in 20%, 50% and 80% of the repairs gave 81, 41 and 40 of 1,162. What helped most for its cost was to go on longer where one small hill has most of the work.

**Repairs took the budget of compact circuits,** where annealing is what pays: the night's eight were predicted 20% slower. A network of under 1,500 tensors now gets far less repair, and the repairs of a long search stop growing. Before that they also took `sycamore-m10` from 9.80 to 9.83.

**Repairs made the ends of plain strips into two halves,** which saves 1% and needed more nodes, as [we had found before](cheaper-plans.md). Now no repair may need more memory than the tree already does.
The ends have [a search of their own](sweep-ends.md).

## Rings

A sweep of a torus has two fronts. By hand one stays still, and slicing its indices then costs nothing. Our sweeps had the same flops but moved both, or began as a diamond, and on one node were up to
26,000 times dearer. We first sliced whatever the sweep happened to carry longest, which fails just when it has moved both. Now the fronts of one cut are told apart by the tensors near them, and the network is swept again
without all but the widest (`seam.h`).

## Open indices

[The planner's page](../../docs/planner.md#against-sweeps-by-hand) has the costs. Two neighbours in the middle of a 12 × 167 strip were contracted on 32 nodes of 128 MiB: right to 8e-14, with at most 112 MiB on a node.

Three things besides the order were needed.

- The search thought that every node repeats the steps that no sliced index touches, so with the open indices sliced it saw no gain in meeting. A step that needs a gang now counts once.
- The layout kept such results only up to half of the gang's memory, and otherwise made them again for each slice. The flops did not show that, but the bytes did: 3.98 times the norm's. It now first tries to keep all.
- Annealing left the open sites on the two large tensors, where their flops are least, and so doubled the memory of the step where they meet (`meeting.h`).

## Refusals

Only a layout tells whether a tree that is nearly too wide fits. So if none does, or if memory makes a long network 1.3 times slower than the fastest tree seen, the search begins again with twice the effort, until its budget is
spent. That is a tenth of what the best order would take if it fitted, and at least 6 s. The price is that a true refusal takes 6 to 45 s, where it took 4. A network a million times too large is given up after 4 s, where it took 46.

Annealing enlarges operands, which every member holds whole, and so could turn a sweep that fits into one that does not. Where memory is short the plain sweep stays a candidate.

## What planning is worth

- A job of 4 s was planned for 4.5 because one multiply, where two sweeps meet, made the layout try every size of window for every size of block, building 4,000 steps each time. Multiplies that are under a tenth of the work are no longer tuned.
- A 14 × 24 norm counted as compact, and so was searched five times as patiently, because one step had a 64th of its work. A tree is now long if its work is spread as widely as over 64 equal steps.
- The search used to stop when it had seen no gain for a while, however long the job. It now goes on for 1% of a long network's run time and 2% of a compact one's, unless it has waited 1,024 times as long as its last gain took. A job that
  a real cluster would run may have 5 minutes. We reasoned these shares and did not measure them on jobs of hours.

## What new seeds found

Each run of 520 networks on a new seed was checked for the causes of its misses.

| first seed | refused | over 1.5 times | of those misses, on 64 nodes | what was then mended |
|---|---|---|---|---|
| 90000 | 1 | 2 | 1 | Layouts that could not fit tried every size of window: 5 s of planning for a job of 2.5. They now try the thinnest first. |
| 91000 | 3 | 2 | 0 | A plan that was sliced 2,600-fold after the search was accepted, since its tree counted as compact. It now leads to another search. |
| 92000 | 0 | 2 | 1 | One first sweep was 8 bits too wide for most of a fork, where other seeds had none such. It trailed, and so got no more effort. Such a sweep of a large network is now replaced. (Replacing it in every round lost the repairs that short rooms between necks need.) |
| 94000 | 0 | 0 | 0 | This run had the sweep replaced in every round. |
| 95000 | 0 | 2 | 2 | Nothing. The first sweep of a job of 1 s went wrong, and a tenth of the job's time allows no other. They cost 2.1 times the sweep's time, and 6.2 times its flops. |

With all those changes, three of the first ten misses remain (seeds 91061, 91166 and 92510), on 3 to 8 nodes. We traced the misses named in the table to their causes; the
others that went away may have done so by luck.

Two more faults showed in the tests.

- **A strip within 0.1 MiB of its nodes' cap was refused on 39 seeds of 48.** Annealing had made its operands slightly larger, and the plain sweep was kept only if the estimate doubted the fit. It is now always a finalist where memory is
  short, and every refusal has had four searches, whatever its budget. All 48 fit.
- **A job on gangs of one was cut into two slices, for twice the work,** since two nodes were then a hair faster than one. Nothing had charged for the processors. Doubling them must now save over 3% of the time. We saw this in a test on a cluster,
  and could not make it happen again, so the cause is reasoned.

One more showed on separate machines. **`strip` was planned for 12 s there, and not for 1.** The search never weighs a link as slower than 1.5 GB/s, so on links of 0.1 GB/s every layout
was five times its estimate. That was taken for a bad tree, and three more searches found the same one. The test now allows for the links, which took planning from 6.7 s to 1.6 s on one core
for the same predicted time. Commit fe8854a took 0.5 s.

## The last misses

We had guessed that the search needed a better estimate of a tensor's width between phases. Printing each layout's memory by cause showed something simpler. In most of the misses our tree was *narrower* than the hand's, by up to 2 bits,
and had bought that with a multiply. A multiply holds its three tensors whole, while the hand's wide tensor lived only inside phases: one of 2^26 elements ran on two nodes of 64 MiB.

- **The second and third search take a running tensor to be 4.5 and 2.25 bits narrower than it is,** but not a multiply's (`Room` in `arrangement.h`). Their annealing avoids large operands. The first search is as it was, since multiplies often pay where they fit.
- **A tree whose multiply alone exceeds the cluster is not laid out.**
- **A further search may cost what it is likely to save,** for as long as the last one gained. A tenth of a 3 s job had allowed none, although the plan was 7 times too dear.
- **A sweep that loses to the greedy order is replaced.** That happened to 9 of 865 networks, and 3 of the 9 were misses.

That mended all five older misses, and three more that 374 tight clusters showed. On those 887 networks, with three other seeds for the planner, one plan in 2,661 was over 1.5 times, by a hair. But new networks found more.

| first seed | refused | over 1.5 times | what was then mended |
|---|---|---|---|
| 150000 | 0 | 4, at most 1.63 | A tree that seemed slightly slower than the leader, and might not fit, was never laid out; it was 1.8 times faster. A third search had not been allowed. A large network that seems compact now has 6% of its core-seconds, and not 2%. One miss remains: see below. |
| 160000 | 1 | 1, by 1.62 | Annealing had made operands of 2^18 elements in a 3D bar, which doubled its traffic. And it had turned a thin torus into matrix products, which no slicing made fit one node. The plain sweep of a ring is now sliced at its seam too. |
| 170000 | 0 | 2, by 6.3 and 7.8 | A fork's first sweep had folded over, which looked like a ring's seam, and was sliced there 512 times. A sweep that is better cut open now gets a rival, like one that loses to the greedy order. And a search had spent 14 s on a sweep that repairs could not mend; such a sweep is now begun again. Those two fell to 0.33 and 0.31. |
| 180000 | 0 | 1, by 1.66 | Nothing: see below. This is the run on the final code. The median was 0.64. |

**Density matrices with bonds of 3 sent 1.16 times the norm's bytes** in 5 places of 24. The one multiply where the sweeps meet had a window of 16 MiB, so the layout chose small blocks for the whole job, to need fewer nodes, and had twice the
exchanges. A rare multiply's blocks are now at most a 64th of the pool, and the worst is 1.015.

**The example of the planner's page had 16% more flops than at fe8854a, which was the luck of a seed.** On eight seeds that commit gave 2.84e16 to 3.58e16, and we now give 2.70e16 to 3.23e16. Laid out and priced by today's code, its orders take 66.5 to 70.6 s
unchecked, and ours 61.3 to 65.4.

## Open

- Where the sweep by hand fits with under a megabyte to spare, ours can miss by as much. Seed 150302 does, by 0.5 MiB on two nodes, and is then sliced for 1.58 times the time. Seed 180469 takes four slices where the hand takes two, on a cluster with two nodes to spare; with two other seeds for the planner it is at 0.88.
- The estimate does not know that every member makes its own copy of a replicated operand. Only a layout that is three times slower than its estimate leads to a search without them.
- A plan's flops count an invariant step once even if memory makes the layout repeat it. Its bytes and its time are right.
- If even the first sweep is over 2^120 wide it is not repaired, so the refusal of a 40 × 40 norm does not give the 2^82 of a row sweep.
