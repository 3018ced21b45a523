# A review of the proof for norms

[The theorem](../../docs/proof-for-norms.md) and its code were checked independently of their making, at the commit "Keep a divisor that may be zero as a known issue".
It was one short reading, and a few minutes of trials. No source was changed.

**The outcome.** No step of the theorem was found wrong, and no bound was too low in 30,933 proved trials against exact references.
But the proof should stay off: gaps 1 and 2 break rules that it must keep.

## Gaps

1. **A proof that fails late can raise an alarm.** The planner accepts a proof against an *estimate* of the value, from a chain of bond 8. If the run's value is smaller, or the run underflows,
   the job is measured in the merged form, which never had the tests of `mixing.h`. In the lattices below 15 jobs had a proof and did not end `bounded`. Each was run again with proofs on and off.
   One (an odd boundary, tolerance 1e-10) raised `Inexact` at 6.6e-9 with proofs, and without them was answered with an error of 3.6e-12. The other 14 were within their estimates, but up to 2,800 times less accurate than without proofs.
   A cure to try: plan such a job again as given if it ends in doubt, as `if_in_doubt` does for other forms.
2. **Premise 6 is not verified,** though the table lists the audit as doing so. Its slack in `guards/fold.cc` is 2^-44 of the tensor's size plus 16 times an *estimate* of its noise, in the engine's gauge. Nothing of the bound enters it.
   The proof's own arithmetic has no audit. The page admits both as its third open point. So `bounded` here holds for a sound processor.
3. **Two cases of `test_a_ground_state_is_bounded_after_one_run` failed.** The small honeycomb's proof needs 1.83e9 flops, and `kShareOfProof` allows it 1.25e9. They pass with the small `ipeps-d2` in its place.
   The test of underflow has the same honeycomb and runs out of flops too. So it passes without reaching premise 5. It cannot take `ipeps-d2`, which has no tiny entries to shrink.
4. **The reason given for premise 4 is incomplete.** `src/tensor` is compiled with `-ffp-contract=fast`, so a product may be fused into a compensated sum, whose TwoSum need then not be exact.
   To first order that costs no more than a plain sum and one more addition, which is K + 1. Terms of second order fit in the two roundings that each leaf is charged for a Load that only copies. The page should say so.
   No test that was read holds the kernels to this premise, so a new kernel could break it unnoticed.
5. **Premise 5 rests on a field that is called an estimate.** `lost_log2` serves as a flag, and `lost_after` lets it vanish only for a factor that is exactly zero, which is harmless. Overflow is not among the premises, though the theorem needs its absence.
6. **Smaller points.** None changes a bound.
   - `allow_for` adds no 2^-400, though the page says that every error has it. The spare part of the 8u in `cover` does that work.
   - The limit of 2^36 terms is not tested for. Only memory enforces it.
   - `sweep_of` counts the sites, but does not verify that each leaf is loaded once.
   - Nothing ties `log2_proved_error` to its program. `share_among_threads` alters the program after the proof, but today only its threads and workspace.
   - `prove_norm` ignores `atol`, so a job that could pass only by that gets no proof.
   - "Bit for bit" in premise 1 is a comparison of values, so the two zeros count as equal.

## What was checked

| part | finding |
|---|---|
| steps 1 to 4, and both rules for majorants | They hold, with no term dropped and no model of roundings. That includes stages of several sites, and sums left for later. |
| gauges and bases | The factors √2 match the table of `site_entries.h`. A gauge is a congruence. Helmert's matrix at D = 16 stays within about 84u. |
| the chain's arithmetic | Each replacement of the centre is covered, with the identity of the legs that are open by then. The first vectors are exact. 256 bases stretch by about 2^-23. |
| premise 1 | An operator, an exchanged pair of indices, a twisted ring and an index on several sites are all refused. |
| premises 2 and 3 | The counts follow the program's steps, which passes fuse but neither reorder nor multiply together. Leaves are sharp, or the proof is dropped. |
| tile kernels, compiled and generated | Plain sums or stretches meet at most K roundings. Sparse kernels leave out only exact zeros. |
| panel pass and matrix product | A sum in p pieces meets about K/p + 2(p − 1). An addition at random errs by under a last place, which is 2u. A piece has at least 48 terms. |
| fat steps | With t products of blocks, K + 2(t − 1) is within the (K + 1)t that is charged. |
| direct pass, single column, careful patch | They are compensated: see gap 4. |
| mixing, dither, three multiplications | They reach only checking runs, or complex numbers. |
| underflow and narrow exchanges | Each pass that was read watches the flag, and the audit's watcher restores it. An audited job is never narrowed, and `proved_accuracy` tests that again. |

**Not checked:** `leg_order.cc`, which can only loosen the bound; `mirror.cc`; the constant 2^-102 of `Ball`; the emitted machine code; the second half of `careful.inc`; packing and copying;
exchanges, snapshots and range sums, and whether they keep the note of an underflow. No trial had an injected fault, a lost node, or another processor than one with AVX-512. The families behind A3, N990 and X5 were not run as such.

## Trials

All went through `harrow.contract`. So that small norms would be proved, a scratch copy of `proved_norms.cc` had no least size, allowed the proof 3e7 flops, and reported each proof that it made. All else was the engine as it is.
A trial counts as proved if that report came and it ended `bounded` after one run. The reference is exact, in integers, from the kets as given. Half of the states are complex.

The lattices have D = 2 and 9 to 24 sites, in widths of 2 to 4, some as cylinders, with tolerances of 1e-10, 1e-6 and 1e-2. Half have their tensors shuffled.

| family | trials | proved | of those, wrong by over 1e-10 | largest error over bound |
|---|---|---|---|---|
| Gaussian | 2,203 | 2,203 | 0 | 0.008 |
| decaying weights | 2,203 | 2,203 | 0 | 0.043 |
| a dense gauge far from unitary | 2,203 | 1,524 | 137 | 0.016 |
| a diagonal gauge of up to 1e±9 | 2,202 | 2,149 | 0 | 0.035 |
| the difference of two close product states | 2,202 | 1,015 | 248 | 0.018 |
| a sector that fades and returns | 2,202 | 940 | 131 | 0.048 |
| an odd boundary | 2,202 | 1,888 | 83 | 0.032 |
| one large term among small ones | 2,201 | 2,201 | 0 | 0.086 |
| equal entries, which round alike | 2,201 | 2,062 | 0 | 0.067 |
| entries over 18 decades, and sites scaled by 2^±400 | 2,200 | 2,128 | 0 | 0.048 |
| sparse | 2,200 | 2,149 | 0 | 0.017 |
| Ising-like states | 2,200 | 2,200 | 0 | 0.053 |
| entries of 2^-50 to 2^-230, meant to underflow | 273 | 82 | 0 | 0.029 |
| random graphs of 1 to 8 sites, D = 1 to 5, with double bonds and matrices on bonds | 35,138 | 8,189 | 0 | 0.16 |
| **all** | **61,830** | **30,933** | 599 | **0.16** |

The other 191 trials that were meant to underflow had a proof, and all ended `measured`. On a repeat, the first 130 of them were within their estimates.

Such small norms hardly reach the panel pass, generated kernels or fat steps. So the unchanged engine also ran the small `ground-d2-honeycomb` and `ipeps-d2`, and 27 strips of 8 × 80, three of those on a gang of three.
The strips' references were in long double, which is not exact. Of these 29 jobs 14 ended `bounded`, with errors of at most 0.006 of the bound. Six were surely proved, two of them on the gang.
The other eight had no negative entries, and so may have had the older bound. **The large kernels therefore rest mostly on the reading.**
