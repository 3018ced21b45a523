# Eigenvalues: a Krylov search whose slices are products

## The problem

scipy could drive a transfer matrix, but the vector passed through the client: 1.2 s for a product of 0.23 s, and the upload quota ended at width 15.
A program is a straight list, and a Krylov method is a loop of unknown length. And its usual test, a small residual, shows neither that a non-normal row's eigenvalue is right, nor that it is the largest.

## The loop

Only the last was built.

| option | why not |
|---|---|
| Unroll m products as a sweep, with overlaps as readings | No restart and no early end. A plan of 1,000 rows of 52 tensors would take seconds to lay out, and tens of MB on each node. |
| A jump in the program | Every position, checkpoint and measure of progress counts on operations that only advance. |
| A chain of jobs | The basis would be written and read at each restart, and no check would span them. |
| **Each slice is one product, and the basis is invariant values** | |

Slices already repeat a list of operations, keep values between the repeats, and have a number in each checkpoint. So the scheduler, the store and the captures did not change. The executor leaves its loop when the search ends.
The price is that the plan has to guess [how many it will make](#the-prediction).

The product is an ordinary tree. It is laid out twice: once to learn which block modes its first phase wants, and again with those demanded of both ends. The basis has the layout in which the last phase leaves the product, so no pass only reorders.

## Degenerate and overlooked eigenvalues

| option | why not |
|---|---|
| One start, and each value counts once | Roundings bring copies in at random, and "equal" needs a threshold. |
| A block of k starts | About k times the products and a larger basis, and still no evidence that nothing was missed. |
| A power iteration beside the locked vectors, as the proof | It is rigorous, but for the gap of 0.03 at width 26 takes over 500 products by estimate. |
| **Start afresh beside the locked vectors, and bound the search's own polynomial** | |

The last is the same proof, with the Ritz values as roots in place of zeros (`execute/krylov/exclusion.h`). It finds further copies on the way. It holds for any matrix, and fails with a chance of 2^-11 for each start.

The first bound on an arc took each root by itself. With thousands of roots it needed thousands of arcs at every step: one search of a random matrix of 300 rows took 65 s. With Taylor's bound, the widest arcs first, and fewer looks as the roots grow, it takes 3.4 s.

## The check

A check is a whole search from perturbed leaves and another start, and the eigenvalues are compared as any outputs are. Two things were added.

- With slow convergence, two runs that stop at one residual would have nearly one error. So a check's residual is 16 times smaller.
- A check that has not settled an eigenvalue moves it by the row's scale. A flag in the running estimate would not do, since further runs may overrule that.

2,736 eigenvalues of hard matrices of 10 to 90 rows, with tolerances from 1e-3 to 1e-12, small bases and 600 products, were compared with exact values. None was wrong without an alarm.

| kind | right | `Inexact` |
|---|---|---|
| four values within 1e-15 to 1e-6 | 315 | 0 |
| roots of unity | 346 | 16 |
| triangular | 291 | 47 |
| falling by up to 10^4 each | 303 | 64 |
| a Jordan block of 3, with couplings from 1e-14 to 1 | 233 | 100 |
| a dense ring, with three values 1% outside | 86 | 271 |
| Hatano-Nelson chains | 42 | 271 |
| symmetric, in a gauge of up to 2^60 | 47 | 304 |

A random diagonal gauge on each bond would not help the last two. Balancing the bonds would, and is not built.

## Figures

The machine was busy, so times are of the processor unless they are said to be by the clock.

| run | result |
|---|---|
| Critical Ising, width 26, three eigenvalues, 4 threads, 12 vectors | Within 8e-15 of Kaufman's logarithms. Two runs, 114 s by the clock, 7.7 GB. |
| Width 23 on 26 of 32 nodes of 64 MiB, with rank 0 killed | Within 8e-15. The vectors together are at least 12 times a node's cap. The largest node held 51 MiB. |
| AKLT, widths 4, 6 and 8, five eigenvalues | As scipy's `eigsh`, with the triplet. |

Wider rows were [run through a kill later](#through-a-kill).

One thread, in ms. A step is a product with its orthogonalisation, and the product's share of it is from `perf`.

| row | a closed job's row | a sweep's row | product | step |
|---|---|---|---|---|
| AKLT, width 10 | 139 | 179 | 152 | 181 |
| random complex vertices, width 20 | 70 | 68 | 80 | 147 |
| Ising bond matrices, width 22 | 6.6 | 61 | 50 | 192 |

**The aim of 1.3 is met by the product for vertices, and missed for bond matrices,** where a closed job never forms a whole row ([sweeps](sweeps.md)).
The orthogonalisation waits for memory. For cheap rows, the next gain is to multiply by several rows in each step, and to take the eigenvalues from one further product.

The size of the basis hardly matters for physical rows:

| vectors | 2k + 4 | 2k + 7 | 2k + 10 | 2k + 18 |
|---|---|---|---|---|
| Ising, width 20, k = 3 | 3.45 s | 3.53 s | 3.72 s | 4.62 s |
| AKLT, width 8, k = 5 | 1.82 s | 1.78 s | 1.62 s | 1.78 s |

It does for a spectrum that fills a disc. Of six random matrices of 300 rows, 12 vectors settled four within 4,000 products, and 30 settled all within about 1,000. So small vectors get a larger basis.
At first the planner took the largest basis that fitted, and asked for all 32 of 32 nodes. It now leaves spare nodes if a smaller basis does.

**A design that lost.** A count of flops suggested that nearly every vector needed a third pass. Correcting the overlaps by the measured V'V - 1 avoids that pass, but saved 2% of the flops and no time: the count was wrong.
It is the commit "Correct a search's overlaps by the measured skew of its basis".

The small Schur forms are LAPACK's, from the OpenBLAS that is shipped already. A real form keeps a real row's vectors real.

## A faster step

With [the absorbing order](sweeps.md#why-steps-were-slow), and vector loads in place of pairs, three eigenvalues of the Ising row of width 22 take 7.2 s in one run, from 9.0 s. The order removes 12% of the flops.
The wide loads took the two kernels from 57% of the engine's time to 53%. They wait for memory, at about 12 GB/s. A product takes 33 ms, from 36 ms on the same day, against 8.7 ms for a closed job's row, so **the aim of 1.3 is still missed for bond matrices.**
The zigzag front that a closed job uses repeats only after two rows. So it would give the eigenvalues of T², whose signs one more product would have to find. That was not built, since the products are only a fifth of the search.

## The prediction

A plan counted `most_products`, and so predicted 19 to 42 times the real flops. It now counts 20 + 20k products.

| row | k | predicted over real flops |
|---|---|---|
| Ising, width 18 | 1, 3, 8 | 1.17, 1.97, 1.22 |
| AKLT, width 8 | 1, 5 | 1.22, 1.10 |
| random real vertices, width 14 | 3 | 0.85 |

The rule was fixed before these were measured. A run that outlasts it counts as half done, so that it does not keep the rank of a job that is about to end. The work that measures a gang's pace stays proportional to the products.

## Eigenvectors

Two runs can be compared only if they give the same basis of each eigenvalue's space.

| option | why not |
|---|---|
| Make the largest entry positive | By symmetry, many entries are equally large, and roundings choose among them. It fixes nothing in a degenerate space. |
| Compare residuals only | A small residual does not show that a vector is right, if another eigenvalue is close. |
| The spectral projection of a fixed vector | It needs the left vectors too. |
| **The orthogonal projections of fixed random vectors, by Gram-Schmidt** | |

Each vector is then an ordinary output, which the runs' comparison checks. A multiplet that k cuts gives another subspace in each run, and so raises. The client turns the phase afterwards, when no comparison depends on it.
A vector's error is its residual over its gap, so such a search goes on to a residual that is 64 times smaller, or to its floor. Both runs may stop at that floor, so a check also moves each vector by a last place of the scale over the gap.
The AKLT recipe gives the entanglement levels of scipy's `eigsh`.

## Through a kill

The aim was to match Kaufman's values at width 26, and an AKLT reference, through the kill of a busy node, with vectors of 8 times a node's memory.
Each row ran once, checked, on a `LocalCluster` of 24 one-thread nodes with the default interval of checkpoints. The gang's first member, which also has the search's state, got SIGKILL as soon as the status showed a checkpoint. The result was fetched by name.
`test_a_killed_node_loses_no_eigenvalue` is the same trial at width 19.

| | critical Ising, width 26 | AKLT, width 11 |
|---|---|---|
| k, and `krylov_vectors` | 3, 10 | 5, 20 |
| a node's cap | 512 MiB | 88 MiB |
| all vectors, and in caps | 12 of 512 MiB: 12 | 22 of 32 MiB: 8 |
| largest node, sampled from outside | 310 MiB | 67 MiB |
| killed at step, and resumed from | 2,184 and 1,924 (52 for each product) | 202 and 198 (11 for each product) |
| the reference | Kaufman's formula | scipy's `eigsh`, with a product in numpy |
| largest difference | 1.1e-14 in a logarithm | 8e-15, relative |
| error estimate | 4.6e-12 | 4.3e-12 |
| runs, and recoveries | 2, 1 | 2, 1 |
| flops | 1.45e12 | 3.14e12 |
| most disk, sampled every 10 s | 16.2 GiB | 2.8 GiB |
| seconds by the clock | 846 | 532 |

The Ising logarithms are 24.182158173120605, 24.15193210726489 and 23.940790685629974. The AKLT eigenvalues are 18.8205497014456, then 11.5869549243424 twice, and -10.7618216810948 twice.

**The times say little.** Both clusters shared 8 cores with each other and with other work, on a machine of 32 cores at a load of about 200, and nodes run at a low priority. A trial at width 20 took 3 s for each product there, and was stopped after 100 s. Width 26 took about 5 s, so waiting set the pace.
The Ising gang completed its first step 49 to 59 s after the kill, where the plan had predicted 36 s, and the status reported a standstill of over 45 s. That is close to the promised 60 s, and was not timed on a quiet machine.

**The aim is met for the vectors together, and not shown for each one.** One vector of 8 times a node's memory needs over 100 nodes for k = 3, and was only planned.

The AKLT row was first refused on 20 nodes of 80 MiB, with the advice of 23. A row of four-leg tensors on a ring is 16 times wider in its middle than its vector, and a search has no [parts](rows-in-parts.md).

## Not built

Sectors of a symmetry would shrink the vectors, and widen the gaps.
