# Certifying circuits by default

**The problem.** [The proof for circuits](proof-for-circuits.md) was sound, and off. It would have missed beyond 30 qubits, it used heap that the plan did not know of, and its jobs could not follow their cluster.

**The choice.** Predict each certificate's cost and its odds of a miss, and try it only if the job should then take at most 92% of two runs. All times below are from a very busy machine, and are single measurements.

## Wide circuits

Let d be log₂ of the square of a step's usual entry times its environment, over a typical amplitude. It begins near the number of qubits, and ends at 0.
One rounding of each number is too much above d = 22, and a checksum's own noise looks like a fault above d = 11. In plans for 512 large nodes, d was still 19 to 30 when the tensor was first cut into blocks, and 15 to 23 one phase later.

| obstacle | cure | what else was considered |
|---|---|---|
| The rounding at the end of the last phase without blocks | The head begins from a value that each member makes from the leaves in wide numbers. No file or message changes. | Low parts in exchanges and checkpoints. That would also cure the later roundings, and was not built. |
| The exposure added up every block's largest rounding, where the theorem needs only the largest | Each step has an allowance r_k, and a run counts only the excess. | A maximum in the travelling word is unsound, since a block hears from only some others. |
| Noisy checksums in early phases | Those phases are done twice. They are under 2% of the work. | A longer head, which the planner takes where it is cheaper. |

No circuit of that size can be run here. For a plain circuit of 38 qubits, the plan for 512 large nodes was run until its tensor had 2^26 elements. The exposure was then 0.004 of the unit's square, and the limit 0.35 of what a typical amplitude is allowed.
The checksums of its later phases were not tried. Three other wide circuits got no certificate, and so lost nothing:

| circuit | likely reason |
|---|---|
| kicked Ising, 38 qubits | d is 26 at the end of three phases, each of which rounds. |
| plain, 42 qubits | d is 23 at the end of three phases. |
| Haar gates, 36 qubits, 120 layers | Too many samples. |

## Dense gates

The first entry timed only gates with many zeros. The standard night's `deep-11` has dense ones. It took 29.7 s certified, 15.3 s unchecked and 34.2 s measured: a gain of 1.15, with 28% of the time in samples.
Lemma 2 allows three multiplications 88u and four 37u, and samples grow as the square of that. So corrected steps now take four. That change was not timed by itself, since the later figures are with AVX2:

| circuit, on one core with AVX2 | unchecked | certified | measured | certified over unchecked | gain |
|---|---|---|---|---|---|
| `deep-11`, plain | 11.4 s | 16.2 s | 26.2 s | 1.42 | 1.61 |
| `deep-11`, dense | 20.2 s | 33.6 s | 44.0 s | 1.66 | 1.31 |

The planner had predicted 1.48 for the dense one, so its prediction is too hopeful there. It also takes a second run for just one run, which is too little, and the two errors about cancel.
It takes the limit for 7 deviations. For a circuit of only 40 layers it was 10, since each step's jump is larger, so short circuits miss more often than it thinks.

## Small circuits

Haar gates in 50 layers, with three multiplications, in seconds:

| qubits | flops for each tensor | unchecked | certified | measured |
|---|---|---|---|---|
| 13 | 2e5 | 0.012 | 0.041 | 0.015 |
| 15 | 7e5 | 0.026 | 0.062 | 0.039 |
| 17 | 3e6 | 0.053 | 0.093 | 0.083 |
| 19 | 1e7 | 0.128 | 0.262 | 0.262 |

So the least size went from 3e4 flops for each tensor to 2e7. `HARROW_TEST_EAGER_PROOFS=1` lifts that, for trials.

## Memory, halves and new layouts

- The heap of a corrected run is in the memory bound. For the nights' circuits it is 0.4 to 2.4 MB, mostly exact operands. Of 32 plans for nodes of 64 MiB, 8 had no room for it. The same tree, laid out again with that much held back, was certified each time, for 0.93 to 1.07 times the work.
- Three of those plans had two halves. The same tree, taken from the far end of one half, has 1.02 to 1.06 times the flops and one stem. From the other end it has 8 times, since it carries three open qubits.
  At first those still failed: their results lay in blocks, whose exposures nobody adds up. The last phase now gathers them.
- After a new layout, adding both plans' variances would have made the limit √2 larger each time. The new certificate inherits only the excess, and in a test the limit stayed within 23% through two changes.
  The coins had to change too: operations are numbered anew, so the new plan would have drawn the old one's coins again.

## Indices on many tensors

`harrow.amplitude` joins the indices of diagonal and controlled gates before it sends them, so nothing shows which tensors only read an index. Each gate is now taken to read as few as leave it a gain of 1, and ties are settled by each index having two ends.
The result is verified like any other order. Circuits from quimb with RZZ, CZ, CX or CU3 gates, which had been measured, were all certified.

## Injected faults

A second thread changed up to 40 numbers of the workspace by 1e-11 to 1e-3 of themselves, at a random moment of one phase. The circuit had 19 qubits, and was planned for a gang of four.
Of 97 trials whose result was off by more than the tolerance, **14 were certified.** All 14 were in the first phase with blocks. It copies each block's share of a replicated input to the workspace, and that copy had no seal. Every audited run had that gap.
The copy now has the seal of its source. In 1,000 further trials 210 results were that far off, and none was certified. That plan had no phase that is done twice.

## The forecast

The production night takes 8,512 s with or without the proof, since none of its 12 deep circuits is tried. They have dense gates, merged into steps of up to 32 terms, and a corrected run is predicted to compute 1.9 to 2.0 times as long.
With the proof forced, 10 are certified. They then take 4% less of the nodes' time, misses not counted, and the night takes 8,542 s. Deep circuits are only 3.6% of that night.

## What is left

- Charges in sectors, slices, and gates that Harrow has rounded. So at most 8 of the physical night's 12 circuits can be certified.
- The planner may slice a shallow circuit to use more cores, and does not know that this costs the certificate.
- On an idle cluster two runs go side by side, and one corrected run then answers later than they would.
