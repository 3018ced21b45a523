# One run and a proof, for norms

**The problem.** A checked norm took twice as long as an unchecked one, since its error was measured by a second run. A prototype in numpy had shown that a small boundary operator can
bound each step's environment from above. It swept a square lattice row by row, allowed a flat 1e-12 for its own rounding, and left out the terms of higher order.
[The theorem](../../docs/proof-for-norms.md) closes those gaps. The aim was a checked time of 1.2 times the unchecked, for ground states with D = 2 and for D = 3 at width 8.

**The outcome.** D = 2 takes 1.13 to 1.33 in place of 1.9 to 2.3. D = 3 gains nothing yet. The proof is off by default, until the three open points of that page are settled.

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

## What is left, by its likely gain

1. The three open points, so that it can be the default.
2. Slices. On five nodes the small `ground-d2-honeycomb` is sliced, and so is not proved. Plans for 512 nodes slice other strips too.
3. Ket and bra apart, for D ≥ 3, and density matrices. Five of the night's norms have open sites.
4. The proof as a task beside the run. Today a node makes it on one thread before it accepts the job, and stops at 2e12 flops.
5. A failed attempt may take a tenth of a run's flops, at a lower speed than the run's. Its cost to a night was not measured, nor was the forecast run with proofs.

## The share of the attempts

The attempts' share of a run's flops went from a tenth to a fifth. A better order made the small honeycomb's run cheaper, and its proof then needed 15% of that run, which is still far less than a second one.
