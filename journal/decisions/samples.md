# Samples

## The problem

Disorder averages and Monte Carlo need thousands of networks of one structure. Separate jobs did 4 to 7 spin glasses of 12 × 12 a second on four cores, and cotengra 297.
An open index over the samples did 3,367, but they then [shared one exponent](../bugs/F2-problems-share-an-error.md), and one doubtful sample ran all of them again.

## How samples run

| option | outcome |
|---|---|
| Groups of samples on an open index, through the usual kernels | Not built. A tensor has one exponent and one note of underflow, so a sample's digits would depend on its neighbours. |
| The executor, sample after sample, keeping its compiled phases | Built. It has a floor of about 4 µs for each tensor, and 70 µs for each verdict. |
| A second, small kernel in which each lane of a vector is a sample, with its own exponents | Built. A step is then scalar code on vectors, so no shape needs a special case, and environments are just more steps. |

The cost model chooses between the last two. Microseconds for one sample, on one core of a busy Ice Lake, with each way forced, in single runs:

| network | lanes | predicted | executor | predicted |
|---|---|---|---|---|
| spin glass, 4 × 4 | 2 | under 1 | 70 | 211 |
| 12 × 12 | 52 | 55 | 1,177 | 1,558 |
| 12 × 12, `verify=True` | 177 | 187 | 2,656 | 3,115 |
| 12 × 12, environments | 433 | 587 | 26,694 | 13,022 |
| 16 × 16 | 2,273 | 976 | 4,125 | 3,547 |
| 18 × 18 | 13,333 | 4,546 | 10,421 | 8,014 |
| complex square lattice, 6 × 6, bonds of 2 | 10 | 13 | 417 | 554 |
| the same, bonds of 4 | 2,722 | 2,500 | 2,116 | 1,557 |
| complex, 8 × 8, bonds of 3 | 5,073 | 4,928 | 4,221 | 2,766 |
| ring of eight complex 64 × 64 matrices | 2,656 | 2,182 | 4,843 | 3,228 |

Those predictions chose wrongly for 18 × 18: eight samples together leave the cache, where one does not. Moving a tensor of over 1 MiB now counts five times.
Chains of steps are fused over tiles of 256 rows for the same reason; that gain was not measured by itself.

A 12 × 12 glass takes 0.84 MFlop, so the lanes reach 16 GFlop/s. Its steps have two terms, and so store a vector for every two multiply-adds.

## The check in lanes

The usual check relies on the careful kernels. Lanes have one simpler rule: every sum of a check is made with twice the digits, gets noise of half a last place of the sum of its terms' sizes, and is then rounded.
An accumulator that starts at four times that sum changes by an exact amount at each term, so a fused multiply-add gives what was dropped. That is five operations a term, where double-doubles take about 25.
A check is thus the exact value plus noise, and the leaves need no perturbing. The usual margins then apply, through the same `weigh()`.

`python -m bench.accuracy --as-samples --trials 12 --families '^(?!amplitude|split)'` made 1,068 trials, each in the way that the cost model chose. All 215 errors above the tolerance were caught, and one of 612 sound results raised an alarm.

The processor has one flag for underflow, and not one for each lane. Tracking each lane's least number would slow every step. So a flagged group without signs is enclosed as a whole, which costs its seven neighbours two runs.
With signs, each sample runs alone to find the culprit, which goes to the executor, since only that has noise for underflow.

With `verify=False` a lane's estimate only counts roundings. Following cancellation would cost a second sum for every element.

## How samples become tasks

| option | outcome |
|---|---|
| A sample is an outer slice, and the assembly judges it | Kept for samples that need a gang or checkpoints. One node would judge 100,000 samples, and again after each further run. |
| A task takes its samples through all their runs, and commits their verdicts | Kept for all others. It has no checkpoints, so a task is about 2 s at most. |

Neither changed the coordinator, so a sample counts once for the reason that a slice does. In the first, a further run has tasks for all samples.
A gang's rank 0 judges its sample from the committed sums, and commits an empty sum if that is settled. A sample in doubt makes whichever run comes, even if it wanted another. Otherwise it could later ask for a run that it had skipped.

## Planning

The search sees one sample, and so gives up early. A second search, for a tenth of the job's time by the clock, was the first cure. On 16 × 16, 2 s of it took 16.5 MFlop to 15.5, and made the bits depend on the clock.
A search for the fewest flops gave 13.4 in 0.16 s, and 0.53 for 0.84 on 12 × 12. The guess that lanes would follow flops was wrong: such orders took as long on 16 × 16, and half as long again on 12 × 12.
So only a job of about a core-minute or more gets further short searches, up to seven, and the lanes' cost model chooses among them.

Diagonals and exact splits of shared tensors are used. Two layers of gates on 7 × 7 qubits take 135 times fewer flops for it. The real form and sectors are not, since each sample would need its own proof of symmetry.

## Sweeps on an open index

Running every such network as samples would lose the real form, sectors, rounded splits, and all work that the problems share. So the client does it at once only where none of those can apply.
Otherwise `contract` runs the network as it is, and again as samples if a problem underflows. `submit` cannot, since the arrays may have changed by then. The engine does not decide this itself, because the result's format would change under an HTTP client.

A PEPS's amplitudes run as samples. Processor seconds on an open index, and as samples: 5.6 and 1.0 for 10,000 of 8 × 8 at D = 2; 26 and 3.9 at 10 × 10; 12.8 and 7.4 for 200 at D = 4.

## Against cotengra

`bench/run samples` has 10,000 samples, and does not count cotengra's search. On three cores the first version was over 20 times as fast, which hid how much of it used one thread.
On 32 cores it was 3.5 times as fast for 12 × 12, with 0.04 of 0.47 s spent contracting, and 1.3 times for 16 × 16, with 0.42 of 2.97 s. On 32 nodes, 16 × 16 took 8.1 s through a kill.

The rest was the timed search, sorting the leaves by sample, and unpacking them. Without a cluster they are now not sorted, and each thread keeps 128 elements of each leaf at hand.
The lanes now [read numpy's arrays in place](large-arrays-in-process.md). Timed again, once, on 32 threads of a Zen 3 whose host was busy:

| | seconds | planning, running | times cotengra | aim |
|---|---|---|---|---|
| 10,000 of 12 × 12 | 0.108 | 0.02, 0.05 | 18.7 | 10 |
| 100,000 of those | 0.31 | 0.01, 0.26 | 67 | |
| 10,000 of 16 × 16, [each made twice](../bugs/N988-lanes-share-a-fault-with-their-check.md) | 2.03 | 0.15, 1.84 | **2.98** | 3 |
| the same on 32 nodes, through a kill | 8.7 | 0.84, 5.8 | | 30 s |
| 10,000 and 100,000 of 8 × 8 on 8 nodes of 64 MiB, all within their caps | 1.2 and 6.5 | | | in proportion |

For 16 × 16 the processor's multiply-adds allow 0.26 s. The widest tensors take 2 MB for each thread, so their passes probably wait for memory. Three things were tried afterwards, on one busy Ice Lake core, where a sample took 700 to 990 µs:

| | outcome |
|---|---|
| Kernels for two or four terms ("Keep a lane's smallest operands in registers", reverted) | Never called. The guess above, that steps have two terms, was wrong: the planner merges bonds into steps of 4 × 4 to 16 × 8. |
| Tiles of 256, 512, 1,024 and 4,096 rows | 699, 665, 887 and 746 µs, which is within the noise. 512 was taken, since it makes fewer passes and fits the first cache with AVX2. |
| Finding a patch's largest number by itself, and not in one chain through the pass | 34 to 32.6 µs for 12 × 12. Kept. |

Three more were then timed beside the unchanged library in one process, as medians of 12 to 25 alternating runs on busy cores. None changed a bit.

| | time, with AVX2 | with AVX-512 |
|---|---|---|
| "Give the lanes' kernel offsets in bytes, and unroll four and eight terms", reverted | 1.00, 1.05 | 1.08, 1.09 |
| "Request the next tile's lines while the lanes multiply", reverted | 0.98, 0.99 | 0.96 |
| Batches of 16 samples and not 80, so that threads end together. Kept. | 0.91, 1.02, 0.95, 1.00, on three threads | |

The first has far fewer instructions, so the guess that those bound the kernel was wrong. A pass has three to six steps. Its first, which reads the large tensor, takes 40% of the kernel's time, its last 25%, and those between 35%.
The second gains too little for its tables. With four batches for each thread, one slow thread could add a quarter to a job; that matters more with 32 threads than with three.
On those three the gain is hardly beyond the noise, and the Zen 3 was not timed again, so 2.98 stands.

## Open

In two runs of `night --crowd --racks 12` on a slow host, that sweep of 16 × 16 took 43 and 65 s, where an earlier build had taken 4.5 s. That was before samples were made twice.
It is 15 to 30 core-seconds, so a fair share of a full cluster could explain much of it. Whether it also waited was not examined.
