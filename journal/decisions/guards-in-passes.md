# Guards within passes, and probes in real numbers

## The problem

[A probed job](probing-by-default.md) took 1.6 to 2.5 times as long as an unchecked one. A run in floats takes half as long as one in doubles, so the roofline is 1.5.
In a night of 6,358 core-seconds on a Zen 3, the guards' sweeps took 560: seals 260, folds 137 and the floor 65. With 32 threads a cold read gives each only 3.8 GB/s.
Those sweeps also made a real probe slower than a second run in doubles. And in a night with plain circuits, three of six failed their probe, and careful sums took 1,835 of 4,960 core-seconds.

## Each change by itself

The figures are milliseconds of processor time in a profile, for narrowed workloads on 8 nodes and four shared cores of an Ice Lake. Each is from one run.

| change | job, and its time unchecked | before | after |
|---|---|---|---|
| Seal, sign and roughen each chunk of a tile pass while it is in the L1 cache | lattice, D=2, 7,800 | 1,940 | about 370 |
| Probe real jobs | the same in real numbers, in all | 6,770 | 5,440 |
| | real, D=3, in all | 5,830 | 4,570 |
| Take care only in the lopsided rows and columns of a tile | honeycomb, D=3 | 236 | under 10 |
| The same for the columns of a panel | three products of 1920³, 5,900 | 1,276 | under 290 |
| Void blocks leave no mark | plain circuits of 20 qubits on 8 nodes | 10 of 26 ran a third time | 0 of 32 |
| Fold each factor of a large product once, and judge its sum once a stage | four products of 1920³, 6,200 | 700 | not measured alone, since the plan changed too |

**Seals had to become independent of scale.** A chunk is brought to a common exponent as it is read, so its words are not the stored ones. A seal now counts each exponent together with its part's, and leaves out zeros.
Counting zeros costs two more operations a vector, so the loop only looks for a half-word that is zero, and counts if it finds one.

**The floor had to be known before the pass.** Its sound part, which stands for what the trail cannot see, depends only on the input and the operands. The rest was 2^-22 of the output's rms, which is now guessed as if the steps met white noise.
If that was over eight times too low, the old sweep follows.

**One of thousands of random numbers is often 2^21 below the largest.** That made a whole operand of 81 × 81, or a whole panel, take sums that are eight times slower.

## Void blocks

A stabilizer that lies within the block modes makes half of a Clifford circuit's blocks zero. They hold noise of 2^-53 in one run and 2^-24 in the other, and a mark is relative to its block's own norm, so the trails differed.

| design | outcome |
|---|---|
| Weigh each mark by the block's share of the whole norm | Reasoned. No member knows that norm. |
| Weigh it by the input's measured shortfall, and keep that weight through the phase | Reasoned. The probe's block could then shrink unseen, and its floor with it. |
| A block below 2^-13 of the usual size leaves no mark, and the next floor is made for the usual size | 1 of 24 still ran a third time: all the sources of a block were void too. |
| **The same, and the usual size is handed on to the next phase** | Chosen. The argument needs that too, since the trail has vouched for no smaller size. |

After steps that damp strongly, a block may be small by its nature, and a floor for the usual size would bury it. So the rule holds only where the operator norms are within 2^10 of the usual gain.
With 2^6, a real lattice with mixed bonds, whose blocks spanned 2^22, ran a third time. Of 36 Gaussian norms with bond weights that fall by 0.6 to 0.1, three need a third run, and four did before.
One of the night's plain circuits, of 27 qubits, still ran a third time. We did not find why.

## Real probes

They were the default until [N992](../bugs/N992-real-probes-odds.md), which also widened this margin.

Two forced real probes had passed errors of twice the tolerance. Real noise is below 1/m of an independent error of its own width once in 1.6 m times, and in some families the answer's noise is several times the probe's.
With other random numbers for the floor, neither miss recurred, so we take both for that luck.

A probe without random phases now has a margin of 8,192, and the running estimate, which has no luck, one of 128 beside it. Twice those gave Gaussian norms of only 96 sites estimates of up to 8e-11, and a probe that leaves a doubt costs 2.6 runs.
The argument is otherwise the complex one, which never used the phases. Sampled care does use them, so a real answer screens every sum, which takes about 4% of a run.

## After a doubt, a plain run answers

The gauge rounds each leaf, and so breaks the exact symmetries by which plain arithmetic is often lucky. `excited sector` had 24 times numpy's error. But such a job is in doubt, and needs a third run anyway.
That run is now a plain one, and gives the answer. The gauged run has unbiased sums and roundings of its own, so it serves as the first check, unless its seals failed. Its distance counts twice, for its sampled care.
This costs no further run, and a plain run takes no care at all.

## The trials

`python -m bench.accuracy --no-cluster`, without the slowest families. Every tile pass of a probed trial goes through the new guards, but none has blocks.

| options | trials | errors above the tolerance, missed | false alarms | worst family's median ratio to numpy |
|---|---|---|---|---|
| `--probe --hard`, seed 11, all families, with the old margin and the gauged answer | 1,800 | 0 of 1,132 | 5 of 279 | 24 |
| `--probe --hard`, seeds 21 and 22, real only, with the gauged answer | 5,550 | **0 of 3,276** | 41 of 1,060 | 19 |
| `--probe --hard`, seed 32 | 3,096 | 0 of 1,985 | 20 of 427 | 2.2 |
| the same with no probe | 3,096 | 0 of 1,987 | 20 of 427 | 2.2 |
| `--probe`, seed 33 | 3,096 | 0 of 645 | 7 of 1,735 | 1.9 |

So forced probes now meet the limits of 3 times numpy's error and 1% of false alarms. The hard mix exceeds the latter with or without probes. 118 of the real errors were in the families that reach 2^20 entries.

Two bits were flipped in the vector registers of running members, in each of 30 jobs: real lattices, circuits and large products. All ended rightly. In 13 a gang was broken up, and two took four runs.

## What is left

In a second profile of the night, the guards took about 200 core-seconds. Checked over unchecked processor time of the computing threads, for narrowed workloads on the same four shared cores, was as follows.
Each figure is from two pairs of runs, and two such figures for one program differed by up to 0.2.

| | at `05bf9aef` | now | aim |
|---|---|---|---|
| lattice, D=2 | 1.90 | 1.57 | 1.5 |
| lattice, D=3 | 1.61 | 1.59 | 2.1 |
| plain lattice, in real numbers | 2.09 | 1.85 | 2.1 |
| deep circuit | 1.49 | 1.71 | 1.5 |
| the same with plain gates | 2.35 | 2.11, and 1.91 before the last change | 2.1 |
| three products | 1.79 | 1.56 | 1.3 |

The deep circuit's rise is probably that noise: on quiet cores it was 1.68 before, and the guards are now 2% of its profile. On 32 quiet cores of a Zen 3, single runs with planning included gave 4.44 s over 3.14 for `strip --small`, and 4.82 over 3.34 for `deep`.
Without the planning that is about 1.5 and 1.55. So those two are near their roofline, and `fat` and `compact` miss their 1.3.

| idea | why it was not built |
|---|---|
| A probe that stores and sends 16 bits a number | Passes are bound by arithmetic, and AVX2 has none for such numbers. Memory that is always hot gains 3% in floats. |
| Folded networks for `fat`, the only known way to 1.3 | They need a second plan and an argument of their own, for 165 of the night's 6,358 core-seconds. |
| Fewer runs for `compact` | All the runs of the night's eight take 45 core-seconds. |
| A bound from operator norms for `fat`, with no second run | By our estimate each product loses a factor of six, and there are up to ten. |
| Sampling care in fewer groups for plain circuits, where it takes 0.17 of a run | The correction's noise in the answer grows as the root of that factor. |
