# A closing check of answers in format 9

Checked independently of the code, on six cores of a Xeon with AVX-512, whose load was near 200. "With AVX2" means that it was forced on that processor.
No ordinary network was wrong without an alarm. Two faults were found and fixed: [Z70](../bugs/Z70-an-open-network-file-was-empty.md), and the contrived [Z71](../bugs/Z71-weights-that-peak-at-different-values.md).

The check changed meanwhile. *Before* is `080f0045`. *After* has Z71's fix and [the gauge of a check](../bugs/Z34-two-columns-round-alike-in-a-check.md#a-gauge-cures-the-remainder), with the sources of the check as in `86f5ec11`.

## The accuracy trials

`python -m bench.accuracy` has 101 families. A false alarm is one on an error below 1e-12.

| options | program | trials | errors above the tolerance, missed | false alarms | worst family's median ratio to numpy |
|---|---|---|---|---|---|
| none; 601 trials sent data between nodes | before | 4,444 | **0 of 907** | 18 of 2,506 | 1.65 |
| none; 593 sent data | after | 4,444 | **0 of 906** | 18 of 2,502 | 1.65 |
| `--hard --probe --no-cluster --trials 11 --seed 21` | before | 1,111 | 0 of 686 | 7 of 170 | 3.4 |
| `--as-samples --trials 11 --seed 43` | before | 1,111 | 0 of 229 | 3 of 623 | 5.9 |
| `--narrow --trials 3 --seed 31`, stopped after 35 families | before | 105 | 0 of 21 | 0 of 62 | not read |

The runs without options met every limit, and no result that passed them had too low an estimate. The variants ran at a quarter of their size or less, and two exit with 1:

- **The hard mix** had 4% of false alarms, [as in format 7](accuracy-trials-in-format-7.md). One family had 3.4 times numpy's error in eleven trials, which was not run again.
- **Samples** had 5.9 times numpy's error in eleven trials of "absorbed terms". In 110 trials that ratio is 1.58, and a5aaf695 has the same.

These are the shares that raised `Inexact`, of the trials without options that had the default tolerance:

| true error | above 1e-10 | 1e-11 to 1e-10 | 1e-12 to 1e-11 | below 1e-12 |
|---|---|---|---|---|
| before | 834 of 834 | 398 of 471 | 93 of 529 | 14 of 2,263 |
| after | 833 of 833 | 393 of 467 | 92 of 538 | 14 of 2,259 |

The gauge cost 0.5% more runs: 14,051 against 13,985. With it, one trial of "lost at the last bits" raised with an estimate of 6e-9, though its error was 2e-8.

| other trials, before | result |
|---|---|
| `bench.accuracy.certified` | 291 of 360 were certified. The largest error was 0.013 of its limit. |
| `bench.accuracy.proved_norms 200` | 1,081 of 1,200 were proved. The largest error was 0.081 of its bound. |
| `bench.accuracy.wide` | **No totals.** It was stopped after 23 minutes, and so was a run with `--trials 2` after 7, which had the gauge. It prints each alarm for cancellation that does not become a right answer, and neither had printed one. |
| `bench.accuracy.wide`, whole, and after the gauge | Of 1,111 trials, 872 raised in doubles. All 825 alarms for cancellation became right answers, and the 47 for underflow stayed. It took 94 processor minutes. |

## The reproducers of earlier faults

Before, 37 of the 38 on input, messages, wrong answers, repeated work, fitting and speed passed. At `9c7a306c`, the 33 that are not on speed were run again, and passed.

The one that fails times a random-bond Ising strip of 8 × 50,000, and allows five times a loop in numpy. Harrow's answer was right, but took 64 times as long on the crowded machine, and 20 times at a length of 10,000.
The load is not the whole cause: [a strip of 8 × 10,000 is known to take 14 times as long](../decisions/luck-with-sweeps.md#a-very-long-strip). So the script is right, and the product misses that aim.

## The generated kernels for sectors

The reference was a sweep in double-doubles, by a loop in C that shares nothing with Harrow. A profile of the random trials showed time in generated code. How many jobs were large enough for it was not counted.

| networks | program | jobs in sectors | with the mirror | errors above 1e-10, missed | false alarms |
|---|---|---|---|---|---|
| random lattices, norms and density matrices | before | 324 | 55 | 0 of 60 | 0 of 234 |
| the same, with AVX2 | before | 291 | 51 | 0 of 59 | 0 of 197 |
| the first of those seeds, with AVX2 | after | 167 | 34 | 0 of 43 | 0 of 108 |
| seven Heisenberg states of quimb's simple update on symmray's arrays, three of them quenched | before | 76 | 22 | none so large | 0 of 76 |

- **The random networks** had U(1), Z2, Z3 or Z5, and bonds of 2 to 47 in sectors of uneven sizes. Half were complex. Their entries were Gaussian, equal, decaying, spread over hundreds of bits, or partly subnormal.
  Some had gauges of up to 2^±60 on every bond, or gauges within sectors with conditions of up to 10^8. An exact gauge that differs between ket and bra turned the mirror off.
- **The Heisenberg states** had D from 3 to 13. They also ran sliced, on three threads, and as symmray's arrays.
- **Circuits** that conserve particles ran in sectors too, as echoes of 15 to 18 qubits. None was wrong without an alarm.
- **`ground-d4`** of the physical night ran at full size by its mirror, with AVX2. Its error was 3e-14. Six small physical jobs were right too, in one or two runs.

**A wrong guess.** One norm seemed to pass with an error of 3e-9, and is left out of the first row's errors. The trial's own gauge had rounded its subnormal entries. Against the tensors that were submitted, its error was 3e-16.

## Earlier fixes

| fix | trials | result |
|---|---|---|
| Z30 | 48 lost sectors, in eight arrangements of weights | [Z71](../bugs/Z71-weights-that-peak-at-different-values.md) |
| Z31 | 2,800 uses of 400 matrices, with and without an `atol` | None was wrong. No matrix whose estimate met the tolerance got an alarm from its `atol`. |
| Z32 | 960 leading eigenvectors of Ising rows, at tolerances from 1e-10 to 1e-2 | 715 were right, and 213 raised. The other 32 belonged to eigenvalues that agree to 1.6e-12, which count as copies. |
| Z33 and Z34 | values that cancel twice, in ten shapes and six forms | Before, 1 of 3,000 was wrong and passed, and 13 of 3,000 with AVX2. After, 0 of 4,005 and 0 of 4,426. |
| Z40 and Z41 | 180 jobs with eager proofs, on physical norms and circuits, alone and on five nodes. Four in five had subnormal entries, or tensors scaled by up to 2^±1000. | All were right, and no node was left out. Most of those four fifths lost their proof, and took two runs. No bits were flipped. |
| the gauge of a check, after | 1,200 random networks with hyper-indices and repeated indices: sliced, on gangs, with environments, as samples, probed | All were right, in two runs at most. |

**An `atol` can end a job sooner, with a larger estimate.** Of 1,400 uses of matrices that nearly cancel, 196 raised only with an `atol`. In each, the job had stopped at an estimate above the tolerance, where further runs would have lowered it.
The trial then multiplied by a large number. That follows the manual's rule that an `atol` stays absolute.

**Not tried:** Z34's network in a job with the mirror, a sweep or a search for eigenvalues, whose checks have no gauge; and fermions.

## The writer of `.npz` files

It was compared with numpy's on 483 sets of arrays: 19 types in both byte orders, strided, broadcast, unaligned, empty, with 0 or 64 axes, with odd names, and on both sides of its limits on bytes and entries. Sixty networks then ran from its files, and one went through a pipe.
Besides Z70, it differs only for structured types, for names that are not ASCII, and for a file that already has other bytes, which the engine then refuses. Its docstring excludes all three.

## Changed tests

| test | finding |
|---|---|
| `Verdict.OneLuckyRunDoesNotOverrule…` | Rightly changed. It asks for the six checks of a5aaf695 again, and for a loud run too. |
| `tests/test_problems.py` | As strict. Each alarm is still asked for in doubles, and the default must give what exact fractions give. Two logarithms are now indexed before they must raise. |
| `EqualSamples` | There is no bias: with 16 times the rows, no mean was beyond 2.5 standard deviations. But its rows had been halved, and then 33 of its 75 limits were loosened, up to twofold. The first size and limit are back, beside the new limit. |
| `test_a_job_stays_certified…` | Its longer job and wait are right. But it had lost its wait for a checkpoint of the new layout, so the resumption after growing could satisfy it. It now must resume from such a checkpoint, and does. |
| `test_diagonals_widen_a_strip…` | It was weaker. A plan's width is that of one slice, and with 192 MiB one network passed only by being sliced. It now also counts the bonds that a plain sweep cuts, which a strip of 9 would fail. |
