# Plans for slow links

**Real norms that had lost their mirror, and plain circuits, now send 20 to 50% less. Other lattices were already within about a tenth of the least that this engine can send.**

## The problem

[The heavy night](the-heavy-night.md) sent 912 GB, and its large form 5,310 GB. In a trace of its gangs on 96 machines, a GB cost about 7.5 node-seconds and a TFlop 20. So bytes took three times as long as flops.
We planned each job as a node of that cluster would, and counted what each exchange moves:

    build/prepare_busy_cluster_perf NETWORK.npz 96 4GiB 2 187.5e6 phases

All figures below are planned, and are for one run in whole doubles. On six processes, the bytes planned for nine jobs were within 1.5% of those sent, run for run.

## The least that a job can send

Let N be the elements of a lattice's tensor between two rows, and χ those of one bond of the double layer. A row sums every index, so a gang of P exchanges once in each row, and in mid-row, where the tensor has χN elements, or χ²N on a cylinder.
Every dense plan did just that. Only the first and last rows are free, as many as a product of two halves can afford: five at each end of a strip of 15 with χ = 4.
So the gaps were elsewhere:

| gap | cause |
|---|---|
| Three real norms ran dense, at twice the bytes | The mirror's order was poor. |
| A mirrored strip exchanged in all rows but 3, and a dense one in all but 10 | Sectors have no large products. |
| A circuit of 5 x 6 qubits exchanged every 7 cycles | Fused steps widen light cones. |

## What was kept

| change | job | GB before | after | TFlop before | after |
|---|---|---|---|---|---|
| **A sweep for sectors is also offered before its repairs.** They made a branch at a corner, which a stem takes piece by piece, at up to 64 times the width. | real 13 x 40, D = 2 | 54 | 26 | 3.2 | 1.8 |
| **A ket takes in 127 matrices, not 16,** which was the limit of the real form. The others had become steps on the whole tensor. | real 7 x 12, D = 4 | 243 | 118 | 24.6 | 12.8 |
| **Fusion spares a few qubits** (`src/plan/order/fusion.h`) | 5 x 6, 120 cycles | 266 | 160 | 18.0 | 18.9 |
| | 4 x 7, 60 cycles | 28.6 | 22.4 | 1.9 | 1.9 |
| | not of the night: 3 x 9 | 17.7 | 14.3 | 1.4 | 1.4 |
| | 2 x 15 | 138 | 113 | 18.7 | 19.1 |
| | 6 x 6, on nodes of 64 GiB and 16 threads | 8,778 | 5,948 | 599 | 623 |

Lattices are counted on their fewest nodes, which differ between the columns, and without the padding that is not sent. Circuits are means over three seeds and three sizes of gang; one seed varies by 15%.
In all, one run of each job went from about 558 to 520 GB, and from 2,910 to 2,650 GB in the large night.

Sweeps without the mirror are no longer drawn where they cannot be used, which saves a few tenths of a second.

Sparing is used only where sending an element takes as long as 300 multiply-adds. On 512 nodes of 64 MiB on one host, 18 circuits sent 3% less with it, and were predicted to take 3% longer: five or six qubits of 25 must be spared there, which leaves short stretches.

**The cost model no longer charges for padding,** which had made a mirror seem up to a quarter dearer, and had favoured 32 blocks for a gang of 11. On a gang of 15, that plan took 39% more node-seconds than on 11.
A busy cluster's layout had not seen this, since its share of the cores was modelled as nodes that share a host and fill each other's waits. Layouts in sectors now count the idle members. Dense ones had enough blocks.

## What lost

| attempt | result |
|---|---|
| "Weigh orders by the link that the cluster has" | 5% more node-seconds in the night, and 3% in the large one, whose planning took 142 s in place of 20. The search counts the indices that steps sum, so it fuses steps to hide some, which spares no exchange. Reverted. |
| The same at 500 MB/s | One strip got a sixth free row at each end, and sent 16% less. The sums were within 1%. |
| Weighing only whole trees so, and not annealing | No job gained beyond what another seed gives. Not committed. |
| The corners' search, row by row, for dense ends too | Within 1% over twelve lattices and three seeds. Not committed. |
| "Choose a stem's stretches by light cones, in a beam" | A beam of 32 found 20 stretches for 21, or just as many. We had blamed the greedy layout, but it was near the best for the steps that it was given. Cones without the beam saved about 3% of the bytes. Reverted. |
| Corners from random numbers of rows, with a steep penalty on large operands | One job in three found them. Annealing needs a gentle slope and a strict test afterwards, and only one number of rows gains much. |

## Corners were built, and reverted

28fc25db swept four rows at each end of a stem in sectors sideways, up to a corner that fits a tile. With it the large night sent 2,544 GB, or 4% less, and the smaller one 519.

| job | GB without | with | TFlop without | with | fewest of 96 nodes, without | with |
|---|---|---|---|---|---|---|
| real 15 x 24, D = 2 | 317 | 257 | 18.8 | 15.8 | 7 | 8 |
| real 15 x 20, two sites open | 217 | 172 | 14.7 | 12.5 | 7 | 8 |
| real 13 x 60 | 49 | 46 | 2.8 | 2.7 | 4 | 4 |

They helped on one core too. A checked real strip of 13 x 17 computed for 39 s in place of 47, and a cylinder of 12 x 14 for 38 in place of 44.
But they need more nodes, which [cost a shrunken job its work and a tight cluster its mirror](../bugs/10-corners-needed-more-nodes.md). To come back, they must be laid out on as few nodes as the plain sweep, and a plan's path must say that it has them.

## Not built: exchanging at the edges

A gang could avoid the wide tensor. Let the owners be the new bond at one edge, with a values, and the old bond at the other, with b. The narrow tensor is copied to a owners before the row, and b partial sums are added after it.
That sends (a + b − 2)N on P = ab members, in place of nearly χN:

| | today | at the edges |
|---|---|---|
| strip, D = 2, P = 8 | 3.5 N | 4 N |
| strip, D = 3, P = 9 | 8 N | 4 N |
| cylinder with D = 2, or strip with D = 4; P = 16 | 15 N | 6 N |

It needs only a step with a vector of ones, and `summed_first`. But the other block modes must still change in mid-row, and that stays within members only if the gang has exactly ab equal ones.
On 12 to 20 members a quarter to two fifths of the wide tensor would change owners again, and each row would have two more passes and two more exchanges. We estimate 4% of the night on the gangs that it really gets, and 10% on exact ones.
Proofs, handovers and the plan's check would all have to know the new steps. It may be worth building for cylinders with D ≥ 3, where χ² is 81 or more.

## Computing is mostly not the kernels

The large night had computed for 291 s a machine, for 39 s of flops. In the trace of the smaller one, phases that send nothing ran at 40 to 60 GFlop/s a node, and those that exchange at 10 to 25, waits left out.
The difference is about 4 s for each GB, in which the tunnel, TLS, and narrowing and widening have the same two cores. On three local nodes, generated kernels ran at about 87 GFlop/s a core, and copying tiles took a third as long as they did. We changed no kernel.

One thing is the plan's. Where each thread takes whole blocks, the two sides of a valley cannot run as one operation, so links stand idle during the first. Those sides and their votes took about 5% of the gangs' time.
Joining them makes both threads share each pass, and only separate machines can show which costs more.
