# Moments from one network, and cheaper ways for few terms

## Moments

The square of a magnetisation on 16 × 8 sites took 129 jobs. The aim was order 4 in at most 18 norms.

| option | cost | |
|---|---|---|
| Norms of exp(t M / 2) times the state, interpolated in t | 17 norms | Not built. On paper the fourth derivative enlarges their errors some 10^4 times, which misses 1e-10. |
| A counter of size 5 through the sites, with each power of the term as a dense matrix | 21 to 36 norms for X | The site's step is made for each pair of the counter's values. |
| **The same, with each power of a 2 × 2 term as two matrices** | 17 to 19 norms for X | A diagonal term stays whole, since the engine joins its indices: 11 norms against 18 on a real state. |

Flops for each run, over those of the norm as Harrow contracts it, in its real form if it has one:

| state | Z | X |
|---|---|---|
| 7 × 14, D = 2, real | 11.0 | 17.7 |
| 8 × 16, D = 2, complex | 17.2 | 17.2 |
| 10 × 10, D = 2, complex | **18.7** | **19.3** |
| 6 × 12, D = 3, real | 6.1 | |
| 12 × 5, D = 4, complex | 6.1 | |

The aim is missed by up to 7% on the third. By time, all were within 18. The counter follows a snake along the longest side, so that the planner's sweep crosses it once.
Two cures for the third failed. A counter that goes row by row without turning takes 19.8 and 20.2 norms, and four seconds of planning for flops alone find 29 and 42.
Terms on two sites, for a specific heat, need a counter that also holds the open terms, and are refused.

## A few terms

A job with environments costs about four contractions. So a call with at most three groups of sites now leaves each group's indices open in a job of its own. One bond of 24 × 10 sites went from 4 times its density matrix's flops and memory to 1.0 and 0.8.
The first rule looked at each job's groups alone, and doubled the jobs for all the bonds of a small lattice.

## A deep circuit

`expectations` reads all terms off one state vector, as `evolve` does, if a rough count says that the light cones cost four times as much. Planning each cone would take longer than small jobs do, and need not give a repeated call the same jobs.
If the job is refused or leaves a doubt, the cones run after all. Z on each of 20 qubits after 20 steps now takes about the flops of one amplitude.
