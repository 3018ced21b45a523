# Observables: short-range terms, light cones, correlations and gradients

At e27441a8 the diagonal terms of a 12 × 167 lattice became 1,654 jobs, a circuit or an MPO raised `AttributeError`, and a gradient took a job for each term.
Times below are single runs of checked calls, on three cores of a busy Zen 5, without a cluster. Flops of large lattices are the planner's, and were not run.

## Short-range terms

Groups whose sites are within three bonds of each other are now packed like bonds, if that takes fewer jobs than anchors do. J1-J2 on 12 × 167 is 8 jobs, built in 0.7 s.

- The first version packed them row by row, whichever way the strip lay. Every cut then crossed six identities, and the best order needed a tensor of 2 TiB. Bands across the longest side give widths of 28 to 30.
- The eight jobs cost 1.1 PFlop, or 330 norms: 43 for the bonds, and 61 to 82 for each of the four diagonal jobs. The aim was 50.
- Packed jobs can be wider than anchored ones, so a refusal falls back to anchors.

### Plaquettes

A plaquette's density matrix holds its four bonds and both diagonals, so four jobs give all of J1-J2. The planner's flops for all four, in norms, on 64 nodes of 512 MiB:

| | 12 × 23 | 12 × 41 |
|---|---|---|
| plaquettes | 127 | |
| and their four sites [absorbed apart](environments.md#an-energy-in-under-50-norms), as a bond's two are | 80 | 404 |
| and joined with their identity before the search | | 400 |
| and also in the estimate that chooses the real form | | 103 |

On 12 × 167, with nodes of 1 GiB, they take 113.
On 12 × 41 the rough search missed the sweep in two of the jobs, so they ran in complex numbers, at 170 norms each. Joining pairs beforehand too lost: 28 norms for the bonds of 10 × 30, against 26.
A merged plaquette has D^16 entries, so only states whose indices all have size 2 take this way.

**The aim of 50 is missed.** In the bulk, the product that gives a merged plaquette's adjoint has 256 × 256 entries where a site's step has 16 × 16, on a tensor four times as large. That alone is 64 norms, less at the edges.
To reach 50, a sweep would carry at most one open operator at a time, as 1 + 3 × width copies of the boundary, and close them against as many copies from the other side: about 40 norms. But that is no tree, and the engine runs only trees and their reverses.

The aim allows twelve jobs, so two ways to use eight were planned too, on 12 × 23 with nodes of 1 GiB:

| | norms for a job | in all |
|---|---|---|
| plaquettes in four jobs | 21.6, 15.6, 21.5, 15.6 | 74 |
| each of those in a left and a right half | 14.7 and 14.8, for 21.6 | about 100 |
| one-site operators, and for each pair of rows an index of size 10 that selects one of three Pauli matrices on one of three sites, or none | 18.9 in the middle; 39.9 at the edge, where it lost the real form | 150 or more |

More jobs cannot help: the adjoints are paid for each plaquette, and the sweeps for each job. A selecting index is a tree, but all four passes then carry every copy through both rows, where the 40 norms carry it through one row once.
Nor is memory the cause: with nodes of 8 GiB, 12 × 167 takes 99 norms. What is left is an operation of the engine that closes two families of copies against each other.

## Light cones

A gate is left out if, on each qubit, it and the evolved operator commute with the same Pauli matrix. Testing only for diagonal gates would miss RXX layers and the targets of CX.
Equality is exact, so only the distance from unitarity is an error; it is summed over all gates, in long doubles. Gates before the last one that is not unitary are all kept, and the norm is then computed too.
The same happens to the earlier gates once that sum would pass an eighth of the tolerance.

⟨Z⟩ on qubit 62 of the 127-qubit kicked Ising circuit, with a kick of 0.7, in seconds. quimb's `local_expectation` had its defaults, and no kahypar. The values agreed in the six digits printed.

| steps | 3 | 4 | 5 | 6 | 7 | in all |
|---|---|---|---|---|---|---|
| Harrow | 0.13 | 0.86 | 0.45 | 0.74 | 2.8 | 5.0 |
| quimb | 1.3 | 2.1 | 2.4 | 16 | 74 | 96 |

Left to try: terms whose cones coincide, as in a deep narrow circuit, still take a job each. Phases are not moved past SWAPs, and an RZZ written as CX, RZ, CX commutes only on its control.

## Correlations

An anchor costs d² times the width. With s + a on the site instead, the same environments give a whole row at the norm's width. The shift keeps the value from vanishing, and costs a factor of about 8 in the error.
All pairs of 8 × 8 take 65 jobs and 15 s. Each row at first listed its own site last, and so had a plan of its own; with one structure for all, 3 × 3 takes 0.08 s for 1.2.
On 8 × 8 that changed nothing: a fifth of the time goes into turning the real form's environments back in long doubles, and the rest is spread thinly.

### Odd operators of fermions

⟨c†ᵢ cⱼ⟩ took a job for each pair, since s + a has no parity, and so no signs. Now one more fermionic mode runs through an identity on every site, and only a can fill or empty it (`odd_pairs.py`).
The network's value is the norm, so nothing is shifted or subtracted, and each environment holds both a numerator and the norm. Planned GFlop for one job, with i in the middle:

| state | the norm with every site's environment | one distant pair | a whole row | the thread as a snake | a full thread may pass i |
|---|---|---|---|---|---|
| Z2, D = 2, 20 × 8, complex | 3.6 | 12 | 11.6 | 11.1 | 11.6 |
| Z2, a cylinder of 16 × 6 | 1.3 | 1.4 | 1.7 | 2.0 | 1.7 |
| Z2, a honeycomb of 8 × 5 cells | 0.003 | 0.010 | 0.014 | 0.045 | 0.014 |
| U(1), D = 3, 10 × 5 | 3.2, planned dense | 0.28 | 0.35 | | 3.0 |
| U(1) × U(1), D = 4, 10 × 4 | 0.084 | 0.52 | 0.23 | | 0.65 |

So a row costs about what a pair did. Two guesses were wrong. A snake is no better than the order of the drawing's sweep, which is simpler and was kept.
And site i at first kept its whole identity. That tied the thread's charges on its two sides, which must be opposite, and so reduced U(1) to Z2.
All of a complex 6 × 4 Hubbard state took 49 s on two busy cores, where one row through `expectations` took 24 s. The matrix was Hermitian to 7e-17, and its trace was the number of electrons.

**symmray 0.5 has two conventions.** The first version agreed with Jordan-Wigner strings over the earlier sites, and with two calls of `gate`, up to their labels' sign. But it gave a hopping of 0.100 where symmray's Hubbard term gave 0.036.
`build_local_fermionic_array` puts the sign of reversing two sites on the rows, where the graded product has it on the columns. That is a string over the later sites, or P a and b P in place of a and b, with P the parity.
Spinless hopping cannot tell them apart; pairing and doubly occupied sites can. States come from those Hamiltonians, so we follow the builder: the momentum distribution must give the kinetic energy.

One odd and one even operator always give zero. That is more likely a slip than a question, so it is refused with that reason.

## Gradients

Terms on disjoint sites are added by a thread of size 2, which snakes across the lattice. Products of (1 + εh) need no thread, but their derivative by ε is a difference, and is not exact.

| Heisenberg, D = 2 | energy alone | with the gradient |
|---|---|---|
| 5 × 5 | 0.30 s | 0.45 s (the aim was 0.3) |
| 6 × 20 | 1.4 s | 3.0 s |
| 10 × 200, planned | 8.6 TFlop | 170 TFlop (the aim was 3 times) |

We guessed that the real form could not pass a thread. It can: the search for the mirror began at the tensors with the most axes, and the threaded terms, which are real and equal, looked like kets with their bras.
It now begins at tensors that are not their own conjugates. That also serves a user's MPO or PEPO of Hermitian operators. On two busy cores of an Ice Lake, in single runs:

| | energy alone | with the gradient | ratio |
|---|---|---|---|
| 5 × 5, the first call | 0.31 s | 0.60 s | |
| 5 × 5, three later calls with other values | 0.10 to 0.15 s | 0.24 to 0.26 s | |
| 8 × 40 | 13.4 s, 134 GFlop | 34.8 s, 749 GFlop | 2.6 |
| 10 × 24 | 69 s, 1.4 TFlop | 196 s, 8.4 TFlop | 2.8, or 3.5 in processor time |

The flops are still over five times the energy's, since the thread doubles both sides of each step and a threaded term's sites cannot be absorbed apart. But its larger steps run twice as fast.

10 × 200 was run once, unchecked to halve its time, with `memory="6GiB"`, on three cores of an Ice Lake that other work shared unevenly. So only the processor times compare, and those roughly.

| | jobs | TFlop | processor seconds | by the clock |
|---|---|---|---|---|
| energy alone | 4 | 9.7 | 642 | 1,175 |
| with the gradient | 5 | 56 | 2,127 | 1,278 |

**That is 3.3 times, and misses the aim of 3.** The two energies agreed to 9e-15. Each site's derivative was orthogonal to its tensor to 2e-15, as it must be.
The time is the thread's: 5.8 times the flops, at 1.8 times the speed. Its tensors are triangular, with the identity twice on the diagonal, but the engine multiplies them as dense ones. Using that is what is left to try.

## Samples

By hand, one configuration of 8 × 8 took 64 jobs. `sample` gives a block of sites one job for all samples: an open index runs over the distinct beginnings, and the planner finds by itself that the traced rest is common to all.
A block doubles while that makes a site cheaper, and settled at four. Each sample has a random number for each site, so the blocks change no sample.

1,000 samples of a complex 8 × 8 PEPS take 15 jobs, 370 GFlop and 28 s on two busy cores of an Ice Lake; the aim was 30 s. Blocks that end a row cost four times as much as the others.
Threads gained little, because those jobs have few blocks. With the answer and its check side by side, and no probes, most of which had called for a third run, 32 threads of a Zen 3 take 6.6 s. Planning is 1.8 s of that.

| also tried | seconds |
|---|---|
| 32 slices; a width of 18 | 7.9; 12.2, on the same machine |
| a slice for each beginning | 37 for 19, on three cores |
| blocks sized by the last job's work ("Fit each block of sampled sites to the last job's work", reverted) | 22 for 16. A block's place in its row matters more than its length. |

A circuit of up to 26 qubits is one job for its whole vector, which the client then draws from. The engine's passes over a large result at first ran [on one thread](large-arrays-in-process.md).
With those passes made parallel, and only one in Python, 1,000 samples of 25 qubits take 1.2 times one amplitude.
A wider circuit takes the chain, with both a ket and a bra in each job, and no light cones. Each job pays for a deep circuit anew, however short its block.
So the first block now takes all sites that the last job cannot, if that makes at most 32 entries for each sample. Planned TFlop for 1,000 samples of layers of random gates on a grid, on 32 nodes of 8 GiB; none was run:

| qubits, layers | one amplitude | the whole vector | doubling blocks: four jobs | two jobs |
|---|---|---|---|---|
| 28, 40 | 2.5 | 3.1 | 24.7 | 11.3 |
| 30, 40 | 11.6 | 14.1 | 107 | 51 |
| 30, 14 | | | 30.7 | 16.7 |
| 30, 8 | | | 2.5 | 1.1 |

**That is 4.4 amplitudes for 9.5, and still misses the aim of making the vector once.** Raising the limit of 26 qubits would give 1.2, but the client would then fetch and hold 4 to 16 GiB, also for a shallow circuit.
Left to try: drawing inside the gang that holds the vector, which needs a new operation of the engine.

## Beside quimb

`python -m bench.observables`, on two busy cores of an Ice Lake, in seconds for a first and a second call. Harrow's are checked, and all answers agreed. quimb has no kahypar, and its first calls include compiling and searching for orders.
Its exact methods take one contraction for each term, so a figure marked * is scaled from a share of the terms; for the large lattices that was two terms, so trust only its order of magnitude.

| | Harrow | quimb |
|---|---|---|
| all J1-J2 terms, 3 × 3 | 0.057, 0.028 | 12, 0.024 |
| 8 × 8 | 1.5, 1.0 | 1,100, 410 * |
| all correlations, 3 × 3 | 0.13, 0.083 | 27, 0.12 * |
| 8 × 8 | 19, 14 | 23,000, 6,700 * |
| a gradient, against the energy alone, 3 × 3 | 0.095, 0.048 | 0.015, 0.014 |
| 8 × 8 | 3.1, 2.7 | 1,400, 51 * |
| ⟨Z⟩ of 9 kicked qubits | 0.033, 0.009 | 6.2, 1.4 |
| of 121, after four steps | 0.44, 0.059 | 47, 2.9 |
| 1,000 samples of 9 qubits | 0.035, 0.007 | 2.7, 1.1 |
| of 16 | 0.32, 0.082 | 79, 13 |

## States of symmray's arrays

For amplitudes and samples, fermions get the signs of their whole state vector. Those lie between a site's leg and the bonds that it crosses, so a lattice of fermions should be wider than one of bosons; that was not measured.
Correlations of even operators, and gradients, put their operators in the place of the identities of `expectations`, which needs no further sign as long as each keeps the parity.
So do the factors of a product. Odd factors are refused, since symmray orders those by their labels and not by their places in the list. An MPO's tensors join the network as symmray arrays, and get their signs like any others.
