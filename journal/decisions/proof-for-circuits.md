# One run and a certificate for deep circuits

**The problem.** Deep circuits take a third to a half of a night, and each is contracted twice. Unitarity bounds what a rounding can do to an amplitude, so the second run might be spared.
The theorem is in [docs/proof-for-circuits.md](../../docs/proof-for-circuits.md). This entry says why it has that form, and what it costs.

**The choice.** Correct a random sample of each step's sums in wide arithmetic, drawn by weight. It began behind a switch, and is now [the default](circuits-certified-by-default.md) wherever it is predicted to pay. The figures below are from before that.

## Would something simpler do?

The night's circuits have about 250 full-size steps of 4 or 8 terms, once their 4,000 gates are merged. Take u = 2^-53. These figures are worked out, not measured.

| option | absolute limit | 26 qubits, allowed 1.2e-14 | 38 qubits, allowed 1.9e-16 |
|---|---|---|---|
| The worst case of every step, 37u to 88u each | 1e-12 to 2.4e-12 | 100 to 200 times too large | 10,000 times |
| Round only the merged gates at random, and ignore the sums | 4e-15 for the gates alone | takes the whole budget | 20 times too large |
| Sample whole passes | 7e-14 | 6 times too large | likewise |
| Sample a stage's chunk | 1.5e-14 | just too large | likewise |
| Sample whole rows of 8 lanes with one coin | 2.8 times that of single lanes | one in three would miss | likewise |
| **Sample single lanes of single steps** | 2e-15 to 3e-15, falling with the amplitude | passes | passes, but for the first steps |

- **The plain worst case is enough for amplitudes above about 0.02.** Six of the physical night's eight Ising circuits have such return amplitudes, which I had not expected. But nobody knows that before the run, and a miss costs a whole run. So there is one mechanism for all.
- **No exact symmetry randomises a rounding.** Signs, powers of two and factors of i round alike. Rounding up or down by a coin still has a bias of half a last place. Random phases work only under a model of roundings.
- **Dither on the inputs** leaves a bias that depends on each gate entry's continued fraction. It might just reach 26 qubits, and not 38.
- **More digits everywhere** need 8 more bits, which cost 4 to 6 runs.

## What differs from the prototype

| the prototype | here | why |
|---|---|---|
| One group in 64, uniformly | Draws by weight, and heavy samples always | It modelled states as Gaussian. A Trotter state has entries near 1, and one such lane sets a uniform bound: about 1e-13 a step. With weights the variance is fixed by the plan, whatever the values are. |
| Operands in doubles | Exact operands, made again from the leaves by each member | An operand's error is common to all lanes, so sampling against the rounded operand cannot remove it. Making them again changes no file and no checkpoint. It takes 6e5 multiply-adds. |
| A constant for the kernel's order of sums, 19u to 36u | One for any order, 37u to 88u | The kernels changed twice while this was written. It costs four to six times the samples above the floor. |
| The largest lane's norm | A word that travels with the tensor | Only the random roundings of heavy samples depend on the values. `Magnitude` has no room, so the word takes the place of `amplification`, which the checks have too. |

One draw for each unit of weight has the variance bound of independent draws, needs no logarithm, and on a grid has no bias at all.

## What the plans really are

The direction of time is found in 15 to 40 ms for 4,000 shuffled tensors, with all gains together within 2^1.4e-6 of 1. That holds for dual-unitary iSWAP gates, and for diagonal gates, which show no direction.
The plans are not in pure time order: they enter a few wires from the far end while the tensor grows. But in each of seven plans, every full-size step had the ideal bound.

Two of eight plans without a cluster, and one of 18 on a cluster, had a second large branch. Those are measured as usual. Making one stem of such a tree was not tried.

## Measurements

Processor seconds on one core with AVX-512, without a cluster, on a busy machine. Each figure is the best of one or two, taken in turn. The measured jobs have lifted checks.

| circuit | unchecked | certified | measured | certified over unchecked | gain over measured | limit |
|---|---|---|---|---|---|---|
| `deep --plain` | 15.7 | 23.9 | 40.0 | 1.52 | 1.67 | 3.7e-11 |
| `kicked-grid` | 22.7 | 37.6 | 50.0 | 1.66 | 1.33 | 1.7e-12 |
| `trotter-critical` | 12.0 | 15.5 | 26.9 | 1.29 | 1.74 | 2.9e-13 |
| `trotter-grid` | 11.5 | 16.1 | 23.6 | 1.40 | 1.47 | 3.2e-14 |

So the aim of 1.45 is met by two and missed by two. On four threads, before the tile copies became faster, the first three had 1.44, 1.42 and 1.35.

Where `deep --plain` spends its time, in % of a certified run: generated kernels 30, weights and draws 10, wide sums 5.5, gathering and rounding samples 4, checksums and seals 10. It does 0.9% of its multiply-adds again.

**On 40 nodes of 64 MiB,** 16 of 18 full-size circuits were certified in one run: all eight Ising circuits of the physical night, and eight of ten plain deep ones. Their limits were 1.3e-14 to 7.8e-11.
The other two took two runs. One had two large branches. The other had an amplitude of a third of the typical size, and its limit passed, but its checksums' noise did not (9e-15, where 6e-15 was allowed).
The physical night's four XXZ circuits run in symmetry sectors, and are not covered.

**Trials.** `python -m bench.accuracy.certified` has nine families of about 15 qubits, among them equal samples, dropped terms and echoes. Of 198 trials against long double, at tolerances from 1e-12 to 1e-8, 125 were certified.
No limit was too low, and no error was above 0.7% of its limit. At the default tolerance, 78 of 90 such circuits were certified, 7 were not tried, and 5 missed.
These trials show no gross mistake, but cannot test odds of 1 in 1,000: real errors are far below the worst case.

## What went wrong

- **Large jumps.** With one floor for all weights, a step of 32 terms set Bernstein's jump, and the limit was 10 deviations. A floor for each step gives about 7.
- **A fixed aim of a fifth of the tolerance** wasted loose tolerances: small circuits missed although they drew hardly any samples. The aim now balances samples against misses.
- **The first wide passes looked like a fault.** Their checksum came from the plain pass, whose noise on entries near 1 was 1.03 times the threshold. They are now done twice.
- **Weighing before the product,** while the input is in the L1 cache, gained nothing: 12.5% of the run, against 10.3%. It is bound by its arithmetic. See the commit "Choose a step's samples before its product".
- Two Trotter limits were only five times their errors. Those were the recorded references' errors: wide arithmetic is 4.3e-15 and 6.9e-15 from the references too.

## What was open then

- **38 qubits were not run, and would often miss.** The sampled part scales with the amplitude, but the first steps do not. Their roundings add 5.5 √R, and √R was 2e-17 without a cluster and 0.9e-16 to 1.6e-16 on small nodes. Their checksums need 4e-15 to 9e-15 there.
  Both come from tensors of 2^9 to 2^15 elements. Keeping the tensor wide up to about 2^22 elements, across phases, would cure both, and costs nothing at that size. The planner does not foresee such a miss, which wastes 0.4 runs.
- A certified plan does not follow its cluster to another layout, since the travelling word belongs to one certificate. Nor are its exchanges narrowed.
- The planner's time for a certified job counts one plain run.
- Nothing was timed with AVX2, and no night was run.
- Weights take a tenth of the time, and most for steps of 4 terms. A generated kernel could add up the squares while it has the terms in registers.
