# A review of the proof for circuits

**The question.** May [the proof for circuits](../../docs/proof-for-circuits.md) be the default? Its theorem and its code were checked and tried independently of the code, as they were after the commit "Certify a deep circuit's amplitude after one run".

**The answer.** The theorem holds, and no limit was too low for tensors that the caller gave. But two faults lie at its edges, and each breaks a promise. See [the verdict](#verdict).

## Fault 1: a limit that is too low, where Harrow has rounded the gates

`harrow.amplitude` computes the matrices of a circuit in text, and rounds them. The manual says that the estimate covers that. A check does, since it perturbs the leaves. The proof takes them as exact, and a gate that recurs is rounded in the same way each time.

The circuit was an echo on 18 qubits, in OpenQASM: 40 steps of `ry` and `rxx`, and their inverses. Its amplitude is exactly 1. All settings were the default ones.

| angles of `rxx` and `ry` | error, certified | its limit | the estimate without the proof |
|---|---|---|---|
| 0.2, 0.1 | 1.3e-13 | **7.4e-14** | 3.6e-11 |
| 0.2, 0.2 | 1.5e-13 | **7.4e-14** | 7.4e-12 |
| 0.3, 0.7 | 1.1e-13 | **7.4e-14** | 3.5e-11 |

Three other echoes stayed within their limits. The first 15 echoes that were written hid the fault, since the proof was not tried on them: see [what it covers](#what-it-covers).

**The cure** is to try no proof if the network is `doubles_only`, or has the labels of an older client's circuit. That must be asked before `in_its_precision`, which clears the mark.

## Fault 2: a failed proof raises an alarm

A corrected run enlarges some roundings up to 256 times. It was mostly 5 to 20 times as far off as a plain run, and it stays the answer when its proof has failed.
These are random circuits of 16 qubits and 44 layers, whose last vector makes the amplitude small:

| amplitude, over a typical one | without the proof | with it |
|---|---|---|
| 0.003 to 0.1 | 2 or 3 runs | mostly one more |
| 4e-4, `precision="double"` | all 12 pass, in 4 to 6 runs | **6 of 12 raise `Inexact`** |
| 4e-4, by default | the same | those 6 go on in wide arithmetic, which a job with `doubles_only` cannot |

**The cure** is that of rounded splits: such a plan has `if_in_doubt = {exact}`, and an exact plan has no certificate. All 12 then pass, in 5 to 14 runs, and so did 5 of 5 on a cluster.
A cheaper cure would make a later plain run the answer as soon as the first check leaves a doubt. It was not built.

## The theorem, and the code against it

| part | finding |
|---|---|
| The sum of ⟨E_k, δ_k⟩ | Exact. |
| Lemma 1, `Cut`, `verified_order` | Right, also for readers, open indices and indices that are summed late. The gains come from the entries, and nothing rests on the search. |
| Lemma 2, `limits_of` | Both formulas were derived again. The sums of `simd/block.inc` and `generated/kernel.cc`, and the change of the matrix in `three.inc`, are of the kind that it assumes. `Care` is plain in a corrected run. |
| Merged gates | The corrections use an operand made again from the leaves, so merging leaves no bias. |
| Split gates | `low_rank.cc` calls a split exact only if no operation of its test has rounded. Rounded splits are not certified. |
| Draws and roundings | The grid makes the mean count exact. Bernstein's bound needs only the second moments about zero, which is what is summed. No model of roundings is used. |
| Coins | They differ by operation, block, pass, tile, chunk and step, and the plain kernels use none of them. SplitMix64 stands in for true coins, as in the checks. |
| Underflow | A flagged underflow certifies nothing. A pass that is done again with a boost can clear its flag. The corrector does not know of the boost, and so takes later numbers for larger than they are, which is safe. |
| Exchanges and checkpoints | A certified plan is audited, and so is never narrowed. See the trials for resumes. |
| The bound's own arithmetic | Each allowance in the page's table is in the code, and is ample. |
| Checksums | The threshold uses lemma 1, but is not implied by the theorem, as the page says. It is right for a fault that strikes without regard to E_k. A small fault that scales a whole concentrated state is left to the ordinary audit, with 512 times its usual slack. No further faults were injected. |

One gap was only reasoned about. A quimb network's `exponent` becomes factors in doubles, with one rounding for each, and a certificate does not count those. It takes about a hundred such factors to matter.

## Trials

The references are state vectors in double-double arithmetic, by a small C program that shares nothing with Harrow. Tolerances ran from 3e-13 to 1e-8.
Each circuit of the first three rows was submitted four to six times, shuffled anew, and so with other coins.
*Lowered* means a scratch build that tries the proof whatever it costs, and keeps only tensors of up to 64 elements wide, so that small circuits are really sampled.

| circuits | trials | certified | too low | most error over limit |
|---|---|---|---|---|
| 10 to 13 qubits, lowered | 5,310 | 3,915 | 0 | 0.12 |
| 14 to 17 qubits, lowered | 1,920 | 1,304 | 0 | 0.21 |
| 15 or 16 qubits, as shipped | 788 | 312 | 0 | 0.008 |
| 5 to 7 qubits, lowered, in a given order: backwards, from the middle, or from both ends | 1,059 | 1,040 | 0 | 0.13 |
| all | 9,077 | 6,571 | 0 | 0.21 |

None of the other 2,506 had an estimate that was too low, or an alarm. The 22 families were:

- Terms below the last place, terms of a few last places ([N990](../bugs/N990-small-terms-round-one-way.md)), the identity plus 8e-17 ([A3](../bugs/A3-probe-misses-sampled-care.md)), and equal amplitudes.
- A sector of 2^-55 that later gates enlarge (after [X5](../bugs/X5-check-shrinks-a-lost-sector.md)), gauges, projectors in mid-circuit, and gates that are nearly unitary, scaled by up to 2^±900, subnormal, or with entries down to 1e-200.
- Concentrated states, echoes, echoes with tiny amplitudes, and zeros with an `atol`.
- Haar gates with open qubits, kicked Ising and XXZ chains, Clifford and T gates, gates on three or four qubits, gates in single precision, and gates of whole numbers.

**Is the error unbiased?** Limits are mostly hundreds of times the errors, so those trials could miss a bias. Two circuits of 12 qubits and 120 layers, whose plain runs are biased, were therefore repeated:

| gate | mean error, unchecked (10 runs) | certified at 1e-10 (60) | at 1e-11 (60) |
|---|---|---|---|
| the identity plus 5e-17 | -3.2e-14 | (-0.4 ± 1.1)e-16 | (-1.3 ± 1.8)e-17 |
| SWAP plus 2^-55 | -2.8e-14 | (2.4 ± 1.2)e-16 | (1.2 ± 1.3)e-17 |

**Gangs.** Five circuits of 19 qubits on gangs of four were certified and within their limits. Three more, of 900 layers, each lost two members and went on from checkpoints. Their values had the same bits as without a loss, and their limits the same ten digits.

**The physical night.** Of its 12 circuits, 8 small and 7 full-size ones were certified without a cluster. All were within their limits of the recorded values.

## Times

Processor seconds on one core with AVX-512, on a busy machine, without a cluster. Each is the better of two, taken in turn.

| circuit | unchecked | with the proof | without | with, over unchecked | without, over unchecked | gain |
|---|---|---|---|---|---|---|
| `deep --plain` | 16.7 | 25.4 | 39.1 | 1.52 | 2.34 | 1.54 |
| `trotter-critical` | 12.5 | 17.2 | 25.5 | 1.38 | 2.04 | 1.48 |
| `trotter-grid` | 10.7 | 13.8 | 22.7 | 1.29 | 2.12 | 1.64 |
| `kicked-crystal` | 10.2 | 14.5 | 29.0 | 1.42 | 2.84 | 2.00 |
| `kicked-chaotic`, not tried | 7.2 | 14.6 | 15.2 | 2.03 | 2.11 | none |
| `trotter-xx`, not tried | 4.3 | 10.7 | 10.8 | 2.49 | 2.51 | none |

So the aim of 1.45 is met by three of the four that were certified. Nothing was run with AVX2.

## What it covers

The aim that nine in ten deep circuits need no second run is missed. These were measured as usual:

- The four XXZ circuits of the physical night, and `kicked-chaotic` at full size.
- Circuits from `harrow.amplitude` with diagonal or controlled gates, such as `rzz` or `cx`. The client gives those an index with three or more ends, which premise 1 does not admit.
- `trotter-critical` on a gang of four nodes of 400 MiB, and circuits of 600 to 900 layers at the default tolerance on nodes of 48 MiB. The reasons were not looked for.

## Verdict

**Not as it was reviewed. With both cures, it may be the default.** Nothing else is missing for soundness. Where the proof holds it gains 1.5 to 2.0, and where it is not tried it costs nothing that could be measured.

Both cures are in the commit "Certify no rounded gates, and let no failed proof raise an alarm", with tests in `tests/test_certified_circuits.py`.
