# Environments

**The problem.** A norm is only a denominator. The energy of `strip` would have been 3,829 contractions, and a gradient one for each tensor.

## What is differentiated

| way | why not, or why |
|---|---|
| The contraction tree, giving a graph for the planner | The layout search, the memory bound and the check of plans all assume a tree. |
| The finished program (chosen) | The backward sweep can retrace the forward layouts, so it needs no search. |

The program is differentiated inside the layout search, for each block size that is tried. So the memory bound and the cost model judge the
whole job, and slicing, the choice of the gang and the wording of refusals needed no change. The executor gained three operations, and one rule: a value
lives until its last use. Checkpoints needed nothing more, since a snapshot is only a live value.

An operand's environment needs the running tensor before its step and the adjoint after it. As an ordinary multiply that would make every
intermediate whole. One operation therefore takes each block forward through its phase, keeping a tape, and then backward. It ends with no exchange, and an
ordinary phase with no steps follows it. That costs one more pass over memory, and leaves the exchange's proof of freedom from deadlock as it is.

## Snapshots

They are spaced as in Griewank's binomial checkpointing, in memory alone. Planned for 64 nodes of 128 MiB, against the value alone:

| | `strip` | `strip --plain --real` |
|---|---|---|
| snapshots where phases happen to end | refused: needs 103 nodes | 6.5 times the flops, 57 nodes |
| phases also cut wherever the tensor is narrow | 8.1 times, 61 nodes | 5.9 times, 43 nodes |
| and the best of three guesses at a snapshot's size | 6.5 times, 57 nodes | 5.6 times, 52 nodes |

Our wrong guess was that phases end between rows. They end in the middle of them, where the tensor is four times larger. The planner could already cut a
phase at a narrow place for the sake of checkpoints, and now does so at every such place.

The spacing assumed that a snapshot is as large as the typical tensor, and so placed too few. Taking the size from the nearest narrow place was erratic: 7.5 times in
one form, and a refusal in another. Building a schedule is cheap, so three guesses are now tried and the one with the least work is kept. `deep` then
takes 5.1 times the flops of its amplitude, and `compact` 4.0.

Snapshots [on disk](snapshots-on-disk.md) came later.

## Expectation values

Multiplying a site's environment by the operator and the ket is the textbook way, but its error depends on the state's gauge, and it gives no bonds. Instead an identity
is put between the ket and the bra of a site or a bond. Its environment is the reduced density matrix, whose entries are at most its trace. So an error relative to that
environment's largest entry is an error relative to the operator's norm, and a term that vanishes needs no special case.

Bonds were first packed into whichever job had their sites free. The edge columns' bonds then fell out of step with the others, and the ragged pattern made
one job 16 times as dear: the energy of 8 × 23 complex sites took 367 times the flops of its norm. With only parallel bonds in one job it takes 55.

### An energy in under 50 norms

For 12 × 23 complex sites on 64 nodes of 128 MiB it first took 77. The two jobs for bonds along the sweep's cut took 8 or 9 norms each. The two for bonds
across it must absorb two rows at once, which makes the tensor four times as large, 2 GiB. Its adjoint is as large, so no wide tensor can be a snapshot, and most of a
pair of rows is computed four times. These are the planner's flops for the four jobs, over those of the norm:

| | norms |
|---|---|
| before sweeps repaired their dearest steps, when the wide jobs had to be sliced (12 × 17) | about 240 |
| with those repairs | 80 |
| with the memory that the finished program leaves idle given to snapshots (not kept: it costs two more layouts) | 79 |
| with `objective="flops"` | 69 |
| with both | 67 |
| with `objective="flops"` and nodes of 2 GiB, where every snapshot fits | 48 |
| with snapshots on disk | 65 |
| **and with each bond's two sites absorbed apart** | **42** |

So no schedule could do it. The order must treat an identity on two sites as any other tensor, and merges it with both into one operand, which costs twice what two sites do.
But that identity is a product, and only one of the four passes needs the sites merged: the product that gives the operand's adjoint. On a real lattice of 10 × 40,
absorbing sites apart took 3.2 s against 5.4 s, for half the flops.

| way to tell the engine | why not, or why |
|---|---|
| Split the identity before planning, as for a circuit's gates | The environments of the two halves do not give that of the whole, and no order need keep the sites together. |
| A new option that marks tensors | The real form renumbers them, and a wrong mark would give a wrong answer. |
| Find it in the values, and factor operands once the program is laid out (chosen) | The search and the layout are unchanged. A load already sums the indices that its result lacks, so it gives both halves if the identity is the product of its row and column sums. `expectations` scales it to be. |

A run that checks the answer multiplies each leaf by a random factor, and at first both halves got it, so that every checked energy raised `Inexact`. No test saw that, since
small states are not made real. Now only one half is scaled, and two tests have a state that is large enough.

It applies where a complex norm runs in its real form, and where the scale is exact: for sites of 2 or 4 states, but not of 3.

The central bond of 30 × 11 sites of Hasik's D = 2 Heisenberg state gave -0.66023109179 a site, against the published -0.66023109348 of the infinite lattice.

## Threads

At first a node's threads shared each pass of a Gradient. Those passes are one step long, and the product has 4 to 16 rows, so eight threads were hardly faster than one. Now each
thread is a *lane*, which takes every nth block and has its own tape and its own sums. Blocks are not handed to whichever thread is free, as they are in a phase, because the sums
would then depend on timing. For a real norm of 10 × 80 on eight threads of a busy host, that took 14.3 s down to 6.6 s.

The search for an order compared the time of a whole plan with its own estimate for the forward sweep, and so was always disappointed: on one lattice it took 17 s
instead of 0.8. Its estimates now allow for the backward sweep. The longer search had found an order for one of the energy's wide jobs that was a fifth cheaper.

## Measured

`bench/run environments`: 64 nodes of 128 MiB with 512 MiB of disk, on one host of 32 cores, over TCP, with checkpoints every 5 s and `verify=False`. Times run from submission
to answer. Each row is a single run unless it says otherwise.

| | alone | with all | flops (target) | time (target) |
|---|---|---|---|---|
| `strip --plain`, 4,008 environments (bf83e7d) | 17.4 s | 135.5 s | 6.0 (7) | 7.8 (10) |
| `strip`, 4,008 environments, on 8 cores of an overloaded host (e8b818a) | 61 s | 1,393 s | 6.85 (7) | **23** (10) |
| `strip --small`, 552 environments (4d03811) | 4.3 s | 31.9 s | 4.9 | 7.5 |
| the energy of 12 × 23, 517 bonds (bf83e7d) | 2.4 s | 84.7 s | **77** (50) | 35 (70) |
| 1,000 amplitudes in the shape of `deep`, median of three (4d03811) | 3.5 s | 5.0 s | **1.66** (1.3) | 1.44 (1.5) |
| the same [in groups](results-and-amplitudes.md), median of three (46bf2d1) | 3.8 s | 4.8 s | **1.44** (1.3) | 1.27 (1.5) |

The host's load average rose from about 60 to over 250 during the run of `strip`, so 23 is too high by an unknown factor. On the quiet host the
pair of jobs was stopped unfinished after six minutes. All the environments were right to 6e-14.

Since then snapshots [go to disk](snapshots-on-disk.md), a bond's sites are absorbed apart, and sweeps are [first descended](results-and-amplitudes.md#many-amplitudes):

| | alone | with all | flops (target) | time (target) |
|---|---|---|---|---|
| `strip`, 4,008 environments | 18.7 s | 127.1 s | 4.8 (7) | 6.8 (10) |
| `strip --plain`, 4,008 environments | 9.3 s | 74.8 s | 5.2 (7) | 8.1 (10) |
| the energy of 12 × 23, 517 bonds | 1.3 s | 29.1 s | 44.6 (50) | 22.4 (70) |
| 1,000 amplitudes in the shape of `deep` | 1.9 s | 2.4 s | 1.16 (1.3) | 1.22 (1.5) |

**All eight targets are met.** These are single runs at 7a39606, on 32 cores of an AMD EPYC (Zen 5) that did nothing else. The environments were right to 7e-14, and the amplitudes to 5e-15.

## Under faults

Three kinds of job in the varied soak give environments: a long one, a sliced one, and a norm in its real form. The checker sums every environment against its own
tensor, which must give the known value. Seeds 17001 and 17002 (e8b818a) had 38 faults under 341 jobs, and broke no promise. 22 of the faults struck a gang that had a checkpoint
in its backward sweep. Seeds 17003 and 17004 (46bf2d1) had 32 more under 369 jobs, 12 of them in a sliced job's gang, and broke none either. Both runs named their episodes.

The first attempt, with 720 tensors, tested nothing and was stopped: its job was not accepted in five minutes. A plan for environments takes eight times the usual memory, so on nodes of 64 MiB
a job of over about 450 tensors needed an idle node, and the soak's nodes are never idle for long. The soak's jobs were then made smaller, which hid the weakness.

A node now lends its planner whatever its gang leaves free, and a new gang recalls the loan only if it needs that part. The soak has its first jobs again, of up to 1,260 tensors.
On an overloaded host they were accepted in 3 to 21 s. It also calls `expectations` and `amplitudes` through the library, on a PEPS whose rows are independent states and on a circuit that
is followed by its inverse. Seed 17005 (c2f16d9), with named episodes, had 11 faults under 146 jobs and broke no promise; three struck a backward sweep, and three those calls. Its first run
gave 27 false alarms: the new client gave four jobs one name, which the checker takes for one key.

## The design in brief

- **The backward sweep retraces the forward one's layouts.** A phase needs no communication backwards either, except that the gang adds up its small operands'
  environments. Each block goes through the phase forward again, keeping its intermediates, and then backward. So only tensors between phases are ever whole.
- **Those tensors are needed in reverse order,** and seldom all fit. Some are kept as *snapshots*, preferably where the tensor is narrow,
  and [the others are computed again](../../src/plan/backward/replay.h). Snapshots lie in the gang's memory, and in up to half of each member's free disk if that is faster than
  computing again. With room for all, a job takes 4 times the flops of its value. `harrow plan --disk` shows what goes to disk.
- **A node's threads each take whole blocks** if it has the memory. Each has its own sums, which are added in a fixed order.
- Snapshots on disk have no second copy, so they are taken only within 22 s of work from a saved one. A job whose phases take longer than that gains nothing from its disks.
- Their room is planned from the most that the nodes have had free since they started. If it has since been taken, the job pauses with the figures.
