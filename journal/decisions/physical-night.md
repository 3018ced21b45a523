# A night with the values that physicists submit

**The problem.** Every workload had random values, and the engine was tuned on them. At a5aaf695 a checked run of a random lattice took 1.7 to 2.1 times as long as an
unchecked one, and that of a simple-update state with D = 3 or 4 took 3.9 to 7.1 times as long. No benchmark showed it. So `night --physical` was frozen before any tuning for it.
[bench/README.md](../../bench/README.md#the-physical-night) says what was built. The difficulty is the references: a physical state has no known norm, and the night is 100 TFlop.

## Options (the losers were only reasoned about)

| for | option | verdict |
|---|---|---|
| states | A finite simple update, swept in full | The most faithful. But it stores megabytes for each job, and costs every row. Far from its ends such a state repeats anyway, up to gauges. |
| | A boundary MPS with a large bond | Cheap, but it truncates, which is a poor judge of an exact engine, and needs more on a cylinder. |
| | Isometries with decaying weights | The norm is known, but so is the structure, and no simple update gives it. |
| | A cell of two rows, and a dense vector until the ratio settles | **Kept.** It took 14 to 56 rows for states, and 78 for the Potts model. One sweep gives the full and the small length. |
| the seed | Dense gauges on the bonds | They mix the weights and hide the symmetries, which are what the night is for. |
| | Permutations of a bond's states | Physicists keep their weights sorted. |
| | Site factors, and diagonal gauges within 5% of a sign or a phase | **Kept.** A classical model gets no signs, so that it stays positive. |
| Ising | The same rows | The gap of a critical strip is about 2π / width, so width 24 would need over 100 rows. |
| | Matchgates, in long double | **Kept.** Under a second, and the same 25 lines give seven circuits. A Pfaffian that is updated gate by gate has no sign to choose. |
| circuits | Only free fermions | They must be chains, and have no longitudinal field. Five circuits that interact were worth their 13 minutes of state vector. |
| | Angles drawn from the seed | Some seeds would put an amplitude near a zero, where doubles cannot give 1e-10. The angles are fixed, and the largest entries of the answers are 2^-13 to 1. |
| wide circuits | A kicked grid of 64 qubits | It has no closed form. Six compact Clifford circuits of the plain night stay instead, for a tenth of the flops. |
| chains of multiplies | Keep them | Dropped. Sums of Kronecker products are nobody's physics, and the other nights have them. |

Three things made the references cheap, at 25 minutes of one core in all. The norm of a complex state is real in a basis of Hermitian matrices on each doubled bond.
A site is applied in place, in chunks that fit the cache. And the ends of a strip are cut at the first state of each bond, so the value of every length is one closing row away.

A rounding that is repeated in 4,000 equal tensors adds up, to about 1e-12. So a merged site is formed in long double and rounded once; a classical site is exact, from a weight of 12 bits,
which puts the temperature within 0.1% of the nominal one; and a gate's sine and cosine are rational in a tangent of 20 bits, so that no library's sine decides their last bit.

## What the states are like

| bond | state | weights of a middle bond | entries below 1e-11 of the largest | exactly zero |
|---|---|---|---|---|
| 2 | Heisenberg | 1, 0.15 | 84% | none |
| 3 | Heisenberg | 1, 0.16, 0.013 | 70% | none |
| 5 | Heisenberg | 1, 0.19, 0.021, 0.016, 0.0023 | 76% | none |
| 5 | XXZ quench | 1, 0.35, 0.045, 0.043, 0.0023 | 76% | none |
| 3 | Ising quench | 1, 0.21, 0.010 | none | none |

Nothing was added to get these. The SVD leaves rounding where U(1) forbids an entry, and the planner finds no symmetry in any of the 19 states.

## Wrong guesses

- The test of lost blocks first demanded that any block above 1e-12 of the largest move the answer. A honeycomb quench has blocks of 2e-12, which a symmetry forbids and the
  evolution's rounding fills, and they move it by 1e-15. The limit is now 1e-10. Every other block moved the answer by 2e-7 or more, with 9 or 16 blocks.
  Finer blocks weigh less, so this night is a weaker test of lost blocks than the standard one.
- The first list had only 19 long jobs at 8 times a node's memory, against the standard night's 23. Three circuits gained a qubit, for 22.

## Against the engine

With this folder copied over a5aaf695, `night --physical --small --at-once --nodes 128 --times 0.25` gave 10 right answers of 10 through three kills, to 1.1e-14.
Fourteen jobs were also run at full size, checked, on one thread without a cluster. None raised `Inexact`. The times are processor seconds on a busy host.

| job | error | the engine's estimate | TFlop in all runs | seconds |
|---|---|---|---|---|
| `ground-d2-honeycomb` | 2.2e-14 | 1.9e-11 | 0.21 | 30 |
| `ground-d5` | 2.7e-14 | 9.3e-12 | 1.07 | 211 |
| `quench-d3-honeycomb` | 9.9e-15 | 3.9e-12 | 0.33 | 38 |
| `overlap-d3` | 8.6e-14 | 1.3e-11 | 1.06 | 213 |
| `ipeps-d2` | 7.8e-14 | 6.0e-12 | 0.42 | 22 |
| `ising-critical` | 9.0e-15 | 5.4e-12 | 0.58 | 38 |
| `ising-ordered` | 4.6e-16 | 4.4e-12 | 0.07 | 8 |
| `potts-critical` | 8.3e-14 | 5.7e-12 | 1.19 | 51 |
| `kicked-chaotic` | 1.4e-14 | 2.7e-11 | 0.48 | 15 |
| `kicked-grid` | 2.4e-15 | 1.9e-11 | 1.03 | 50 |
| `kicked-xx` | 1.6e-14 | 2.2e-11 | 0.16 | 12 |
| `trotter-grid` | 7.1e-15 | 3.2e-12 | 0.46 | 25 |
| `trotter-xx` | 2.7e-14 | 1.0e-11 | 0.17 | 15 |
| `trotter-heisenberg` | 3.1e-14 | 1.4e-11 | 0.17 | 15 |

`ground-d5` and `overlap-d3` ran at 5 GFlop/s, a quarter of the pace of `ipeps-d2` or the Potts model. They were not profiled.

## The plans of a5aaf695

`harrow.plan` accepts every job for 512 nodes of 64 MiB. These are TFlop of one run, with one search thread on a busy host. The count takes every job as complex and dense.
The plan is for the least time, and may slice at a price in flops: `overlap-d2`, `quench-d5` and `ipeps-d2` plan more than their count. Only `quench-d2` of the six complex norms is planned in the real form.

| job | count | planned | least nodes |
|---|---|---|---|
| `compact-00` | 3.47 | 0.06 | 1 |
| `compact-02` | 2.42 | 0.06 | 1 |
| `compact-04` | 1.36 | 0.02 | 1 |
| `compact-05` | 1.21 | 0.03 | 1 |
| `compact-06` | 0.69 | 0.02 | 1 |
| `compact-07` | 0.66 | 0.03 | 1 |
| `ground-d2` | 7.42 | 2.01 | 54 |
| `ground-d2-cylinder` | 3.28 | 0.81 | 14 |
| `ground-d2-honeycomb` | 2.33 | 0.11 | 1 |
| `ground-d2-ising` | 2.60 | 0.63 | 15 |
| `ground-d3` | 4.04 | 1.06 | 10 |
| `ground-d3-cylinder` | 2.56 | 0.63 | 10 |
| `ground-d4` | 2.76 | 0.76 | 4 |
| `ground-d5` | 3.02 | 0.54 | 2 |
| `ipeps-d2` | 0.88 | 1.44 | 2 |
| `ipeps-d3` | 4.04 | 1.06 | 9 |
| `ipeps-d4` | 2.76 | 1.00 | 5 |
| `ising-critical` | 3.78 | 0.29 | 4 |
| `ising-ordered` | 0.96 | 0.07 | 2 |
| `kicked-chain` | 4.07 | 0.82 | 31 |
| `kicked-chaotic` | 1.35 | 0.23 | 32 |
| `kicked-crystal` | 2.02 | 0.71 | 23 |
| `kicked-grid` | 2.54 | 0.53 | 16 |
| `kicked-xx` | 2.02 | 0.08 | 4 |
| `overlap-d2` | 2.72 | 4.45 | 10 |
| `overlap-d3` | 2.02 | 1.00 | 2 |
| `potts-critical` | 2.51 | 0.69 | 4 |
| `quench-d2` | 3.87 | 0.92 | 14 |
| `quench-d3` | 4.04 | 4.24 | 18 |
| `quench-d3-honeycomb` | 2.00 | 1.29 | 2 |
| `quench-d4` | 2.76 | 2.70 | 8 |
| `quench-d4-cylinder` | 1.91 | 1.17 | 8 |
| `quench-d5` | 3.02 | 4.34 | 4 |
| `trotter-confined` | 1.35 | 0.37 | 16 |
| `trotter-critical` | 2.02 | 0.60 | 29 |
| `trotter-grid` | 1.29 | 0.37 | 15 |
| `trotter-heisenberg` | 2.02 | 0.09 | 4 |
| `trotter-localised` | 2.02 | 0.09 | 4 |
| `trotter-ordered` | 2.02 | 0.48 | 32 |
| `trotter-xx` | 2.02 | 0.09 | 6 |
| all 40 | 99.8 | 35.9 | |
