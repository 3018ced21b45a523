# One run and a proof, for norms

**The problem.** A checked norm took twice as long as an unchecked one, since its error was measured by a second run. A prototype in numpy had shown that a small boundary operator can
bound each step's environment from above. It swept a square lattice row by row, allowed a flat 1e-12 for its own rounding, and left out the terms of higher order.
[The theorem](../../docs/proof-for-norms.md) closes those gaps. The aim was a checked time of 1.2 times the unchecked, for ground states with D = 2 and for D = 3 at width 8.

**The outcome.** The proof is [the default](#making-it-the-default) wherever it is predicted to pay. The sections before that one record its first form, which was behind a switch.

## Options

Only the kept ones were built. The others were reasoned about.

| for | option | verdict |
|---|---|---|
| a step's error | The norms of the maps to each partial sum, with the dominant term last | The prototype gained 1.3 to 4 times by it. But it ties the theorem to each kernel's order. |
| | γ(K + 1) times the sizes of the terms | **Kept.** It holds in any order, and `bound.cc` assumes it already. |
| the gauge | Belief propagation on the kets, with new leaves | It would rescue states in a dense gauge, but needs a matrix's inverse in wide arithmetic. |
| | A diagonal gauge that only the proof sees | **Kept.** An error bound entry by entry holds in every diagonal gauge. States from a simple update need no more. |
| the order | Recognise the lattice, and force a sweep by rows | It would give up the planner's corners, and serve one lattice. |
| | Read the stages from the program, and order the chain's legs by distances in the graph | **Kept.** Honeycombs and cylinders needed no line of their own. |
| the identity | Keep its coordinates in each basis, as the prototype did | They are rounded, so the identity that is added is not quite one. |
| | Make it the first vector of every basis, exactly | **Kept.** Adding it changes one number. |
| a basis | An eigensolver | There is none in the engine, and the proof needs no good one. |
| | One round of subspace iteration, with the residual computed afterwards | **Kept.** |
| when | Beside the run, as a task | It is needed at production size, and is not built. |
| | While planning, with the value estimated by a chain of bond 8 | **Kept.** A failed proof then leaves the job its usual form. That matters, since most physical states fail the test of `mixing.h`, and their merged form is safe only with a proof. |

## The bound, and its cost

These are the strips of `night --physical` at full size, with their open sites closed. Times are processor seconds of one core, on a host with a load of over 300. The bond is the first of 8, 12, 18, 27, 40, 60
that passed. The time includes the estimate and all attempts. "Floor" is the bound from the estimate's norms, which no bond could much improve on.

| state | floor | bound | bond | seconds | share of the run's flops |
|---|---|---|---|---|---|
| `ground-d2`, 13 × 26 | 1.0e-11 | 1.0e-11 | 18 | 0.2 | 0.04% |
| `ground-d2-ising`, 12 × 36 | 5.9e-12 | 1.1e-11 | 18 | 0.4 | 0.2% |
| `ground-d2-cylinder`, 11 × 44 | 3.5e-12 | 4.6e-12 | 27 | 1.3 | 1.2% |
| `ground-d2-honeycomb`, 22 × 92 | 4.5e-12 | 5.2e-12 | 60 | 1.1 | 7% |
| `ipeps-d2`, 10 × 200 | 6.5e-12 | 5.5e-11 | 12 | 0.9 | 0.8% |
| `quench-d2`, complex, 12 × 50 | 4.0e-11 | 4.7e-11 | 27 | 0.7 | 0.5% |
| `ground-d3`, 7 × 64* | 1.0e-11 | 1.7e-11 | 40 | 4.2 | 2.6% |
| Heisenberg, D = 3, 8 × 12* | 1.1e-11 | 1.4e-11 | 40 | 1.6 | 0.6% |
| `quench-d3`, complex, 7 × 64* | 3.1e-11 | fails | over 40 | 17 | all 10% |
| `ipeps-d3`, 7 × 64* | 8.6e-11 | not tried | | 0.4 | 0.06% |

\* With the test of whether it pays switched off.

The true errors were 5e-15 to 9e-14, so the bound is 250 to 1,100 times too high. That is much like a measured estimate. The same state gave 1.0e-11 under one plan and 3.7e-12 under another, with its tensors shuffled.
The likely cause is the planner's corners: a subtree of up to 45 sites counts as one stage, with the product of all their operator norms.

## In the engine

`harrow.contract` on one core, one run each, in processor seconds on the same busy host. Differences of a tenth are noise.

| job | unchecked | measured | proved | measured over unchecked | proved over unchecked |
|---|---|---|---|---|---|
| `ground-d2` | 62.0 | 139.4 | 69.9 | 2.25 | **1.13** |
| `ground-d2-cylinder` | 28.4 | 66.7 | 35.3 | 2.35 | **1.24** |
| `ipeps-d2` | 5.8 | 11.3 | 7.4 | 1.95 | **1.28** |
| `ground-d2-honeycomb` | 3.6 | 7.0 | 4.8 | 1.94 | **1.33** |
| Heisenberg, D = 3, 8 × 12 | 63.3 | 128.5 | 152.3 if forced | 2.03 | 2.41, so it is not chosen |

In the two long jobs nearly all of the excess is the audit, and in the two short ones it is the proof.

**D = 3 misses.** Its proof is cheap and tight enough, but holds only for merged sites, which take 2.73 TFlop where ket and bra apart take 1.24. One merged run so has more flops than two as given.

## Trials

These are not independent of the code, and so do not settle the open points.

- `norm_bound.test.cc` was run once with more seeds. In 3,000 sweeps of up to 9 sites, with bonds of 1 to 7, no majorant fell below the exact norm at any site.
  Of 600 norms of 12 sites, 150 were wrong by over 1e-10, and no bound was below the error of a plain sweep in doubles. The references were in long double.
- The small `ipeps-d2` was run with a second thread that changed up to 8 large entries in the engine's memory, each by 1e-9 to 1 of itself. Of 41 such jobs, 40 went on from their one run and ended `measured`,
  after 2 to 9 runs. One stayed `bounded`, with every bit of a sound run's result. None was wrong, and none raised an alarm. No fault was put into the arithmetic itself, or into the proof.

## Wrong guesses

- That plans are sweeps. They begin and end with trees over the corners, and join those by fat steps or sums that are left for later. The first `sweep_of` refused such programs, and with them `ground-d2` and the cylinder.
- That rough times can tell whether merging pays for D = 2. For the small `quench-d2` they gave 72 s merged and 17 s as given, though merging saves flops there. Bonds of 2 are now always merged.
- That a cylinder needs another method. Legs that change places in the chain cost it a bond of 27.
- That messages can be floored at 1e-8. A diagonal gauge of 1,000 for each state of a bond of 3 then left a chain 100 times too large, though it cut nothing off. The floor is 1e-30.

## The share of the attempts

The attempts' share of a run's flops went from a tenth to a fifth. A better order made the small honeycomb's run cheaper, and its proof then needed 15% of that run, which is still far less than a second one.

## Making it the default

[The review](../measurements/review-of-the-proof-for-norms.md) left two gaps: a late failure could raise an alarm, and the audits' threshold did not follow from the bound. The proof also served only closed norms with bonds of 2.

| for | option | verdict |
|---|---|---|
| the audits | Keep the gauge to the proof, and find each environment's norm in the engine's gauge too | Not built. In a bad diagonal gauge no checksum could be tight enough. |
| | Write the leaves in the proof's gauge | **Kept.** It costs each leaf one more rounding. A threshold is then one number for each step, known before the run. |
| | Carry the largest gap with the tensor, as circuits do | Not needed, since no threshold depends on the run. |
| a late failure | Plan again without a proof, if the check leaves a doubt | **Kept.** |
| open sites | A chain that follows the real and imaginary parts | Not built. Each change of basis would cost a factor of 2. |
| | The identity on each open leg, and all changes of basis in the last stage | **Kept.** Good orders put them last anyway. |
| larger bonds | Ket and bra apart, for real states | **Kept.** A stage runs from one whole cut to the next, and the chain merges each site in plain doubles. |
| the mirror | Prove it too | Not built. Its passes have no checksums, and an entry that is replaced by its image's conjugate is an error that the theorem lacks. Both are planned, and the cheaper is taken. |
| a new layout | Drop the proof | It is the fallback. |
| | Prove it again, with each stage charged for both layouts | **Kept.** A job that went from nodes of 512 MiB to nodes of 48 MiB resumed at step 104 and ended `bounded`. |
| when | As a task beside the run | Not built. The proof decides the form, so it must come first. It takes 0.3 to 1.3 s at the night's size, and 2 s at width 19. It gets no more time than a run would take, and at most about 200 s. |

### In the engine

`harrow.contract` on one core with AVX-512, in processor seconds with planning, on a busy host. Each figure is one run, so differences of a tenth are noise.

| job | unchecked | two runs | proved | proved over unchecked | gain |
|---|---|---|---|---|---|
| `ground-d2` | 66.7 | 159.0 | 72.9 | **1.09** | 2.2 |
| `quench-d2` | 32.1 | 81.9 | 34.9 | **1.09** | 2.3 |
| `ipeps-d2` | 8.7 | 18.3 | 8.9 | **1.02** | 2.1 |
| `ground-d2-cylinder` | 25.7 | 61.2 | 36.5 | 1.42 | 1.7 |
| `ground-d2-ising`* | 17.9 | 36.0 | 28.3 | 1.58 | 1.3 |
| `quench-d3` | | 188.7 | 78.7 | | 2.4 |
| `ground-d3`† | | 69.3 | 51.3 | | 1.35 |
| Heisenberg, D = 3, 8 × 12† | 38.2 | 95.9 | 59.7 | 1.56 | 1.6 |

\* With one of its orders for one core. With another, the first attempt fails and the flattened order has 2.5 times the flops, so it runs twice.
† With `HARROW_TEST_EAGER_PROOFS=1`. By default `ground-d3` is proved too, but the strip of width 8 still ran twice: its dense order was predicted at 60 s, and two runs of the mirror at 56 s.

The unchecked run of a real state uses the mirror, with as little as half of the flops. A proved run cannot, which is why three of them miss the aim of 1.2. In `quench-d2` both are of one form, and the audit and the proof add 5 to 9%.

### Which jobs are proved

As planned for the night's 512 nodes. The tolerance allows a bound of 8e-11. "Floor" is the bound with exact norms.

| job | bound | bond | if it is not proved |
|---|---|---|---|
| `ground-d2` | 2.9e-12 | 27 | |
| `ground-d2-ising`, two open sites | 4.4e-12 | 12 | |
| `ground-d2-cylinder` | 1.2e-11 | 27 | |
| `quench-d2` | 6.5e-12 | 12 | |
| `ipeps-d2` | 2.7e-11 | 12 | |
| `ground-d3`, apart, two open sites | 7.7e-11 | 18 | |
| `quench-d3`, merged, two open sites | 7.2e-11 | 18 | |
| `ground-d3-cylinder` | floor 5.5e-12 | over 27 | The chain is too dear: a bond of 40 did not finish in a tenth of the run's flops. |
| `ipeps-d3` | floor 2.3e-9 | | It misses by 29 times. Half of that is one long sum, and its weights do not decay in a diagonal gauge. |
| both honeycombs, and bonds of 4 and 5 | | | Not tried: a run is too short beside its sites. |
| both overlaps | | | They are no true norms. |
| the plain night's lattices with bonds of 2 | floors 1.5e-5 to 0.06 | | They miss by 2e5 to 8e8 times, all in the corners. |
| its other lattices | floors 8.8e-9 to 1.6e-6, and one of 2e38 | | They miss by 110 times or more. Five are too short to be tried. |

A random state's corner is a stage of 20 to 30 sites, and the product of their sizes' norms is far above the norm of their product. Taken in site by site, random strips of widths 5 and 9 were proved, but by chains that no job of the night's size can pay for.

### Each change by itself

- **The order within a stage.** Taking first the site with the most legs reached, as before, `quench-d3` needed a bond of 60 and 15.6 s. Taking the one that leaves the fewest legs open, it needs 18 and 0.85 s. `ground-d2` went from 40 to 27.
  The first form's "`quench-d3` fails" was so a wrong guess about the state: the chain's legs were badly ordered. The cylinders may suffer from the same.
- **Flattening.** At width 17 the order for `quench-d2` had a sum of 2^18 terms, and a floor of 6e-9. Site by site the bound is 6.7e-12. The flattened order had from a seventh to 2.5 times the flops of the searched one, and is taken only if it adds under 30% to the work.
- **Flattening only the narrow stages.** The small `quench-d2` was proved in some calls and not in others, which looked like a clock. It was the host's free memory, which sets the default cap and so picks among equally good orders.
  Of ten orders, four ended with a corner whose sum had 2^18 terms, and missed by 3 bits. Flattening all stages took 8 to 10 times the flops, because of two harmless corners whose cuts then pass 16 legs. Another order could not be audited, and was given up at once.
  Now the stages that widen no cut are flattened if all are too dear, and also where the first layout cannot be audited. All of 18 orders are proved, the mended ones for 3 to 15% more flops. The night's seven jobs at full size never needed it, in three seeds each.
- **The test of dominance.** A failed attempt on a complex state with bonds of 3 first wrote 13 million merged entries, and planning took 21 s in place of 9 s on crowded cores.
  The likeliest value of a bond has a mean share of 0.95 to 0.99 in every state that was proved, 0.69 in `ipeps-d3`, and 0.44 to 0.60 in random states. Below 0.8 a short job is not tried.
  Attempts that fail now add 2 s to the planning of the plain night, and 2 s to that of the physical one, which computes for 7,000 s.
- **Weighing the mirror.** The cost model put one dense run of D = 3 level with two of the mirror, but they took 51 s and 69 s, since a check takes more care than its answer. Two checked runs now count 1.25 times their prediction, and a proved one 1.2.

### At production size

States from a simple update, planned for 512 nodes of 256 GB with a search of 3 s. Nothing was run.

| state | bound | bond | seconds of the proof |
|---|---|---|---|
| Heisenberg, 19 × 104 | 4.3e-11 | 27 | 1.7 |
| Ising, 18 × 110, two open sites | 5.5e-11 | 27 | 2.0 |
| published iPEPS, 18 × 110 | 8.0e-11 | 18 | 1.6 |
| quench, 17 × 116, flattened | 6.7e-12 | 18 | 2.3 |
| cylinder, 17 × 116 | 7.1e-11 | 60 | 32 |
| honeycomb, 34 × 58 | none: its plan has two slices | | |
| Heisenberg, D = 3, 11 × 180 | not reached: two runs of the mirror were predicted to be cheaper, before the weights above | | |

The forecast's production night has random states without values, which no proof covers, so its lattices gain nothing as they stand. It was run with a search of 2 s, and then with some lattices set to one run, as if they were physical states.
That leaves out the audits' cost, so the gains are upper limits.

| lattices that run once | jobs an hour |
|---|---|
| none | 17.2 |
| the 8 with bonds of 2 | 19.4 |
| and the 4 with bonds of 3 | 21.2 |

### Trials and faults

These are not independent of the code. `python -m bench.accuracy.proved_norms 1000` ran 6,000 small lattices against exact integers: bonds of 2 to 4, real and complex, with up to two open sites anywhere.
5,403 were proved, of which 114 were wrong by over 1e-10. No error was above 0.085 of its bound.

`proved_norms.test.cc` changes one entry after one pass, 640 times, by 1 to 1e-15 of itself. Half of those are in a state whose given gauge spans six decades on each bond. No fault that moved the result by the tolerance passed its checksum.
In sound runs of five of the night's jobs, the largest gap was 60 to 660 times below its threshold.

### What is left, by its likely gain

1. Checksums for the mirror's passes, and its term in the theorem. Real states would then take half of the flops that they do now.
2. A better order of the chain's legs on cylinders, and a bond that adapts to each cut.
3. Slices and parts. Cutting a sliced leg open at both ends would cost a factor of about 2 for each.
4. Operators, which most jobs of physicists have.
5. A dense gauge, for states from a variational optimiser with bonds of 3.
