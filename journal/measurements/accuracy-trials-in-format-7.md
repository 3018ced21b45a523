# The accuracy trials in format 7

Run and read independently of the code, on four shared cores of an Ice Lake. So none of this has tried the kernels for AVX2.

## `python -m bench.accuracy`

A false alarm is one on an error below 1e-12. Only the first row has the families of split gates.

| options | program | trials | errors above the tolerance, missed | other estimates too low | false alarms | worst family's median ratio to numpy |
|---|---|---|---|---|---|---|
| none; 690 trials sent data between nodes | `92f3e52a` | 4,400 | **0 of 870** | 0 | 13 of 2,492 | 1.6 |
| `--probe --hard`, seeds 21 to 23, no cluster | the same | 6,204 | **0 of 3,925** | 0 | 32 of 908 | 1.8 |
| `--narrow`, seed 31, 75 families | the same | 450 | **0 of 90** | 0 | 3 of 254 | 5.1 |
| `--as-samples --hard`, seed 41 | `1b5fbc48` | 540 | **1 of 339:** [N1004](../bugs/N1004-lanes-enclosed-what-was-already-lost.md) | 0 | 4 of 76 | 5.2 |
| `--as-samples`, seed 43 | with its fix | 1,980 | 0 of 410 | 0 | 2 of 1,094 | 2.0 |
| `--probe`, seed 51, 71 families, no cluster | with a column's and its rows' shared span | 781 | 0 of 157 | 0 | 1 of 430 | 2.1 |
| seed 61, no cluster | `5e7724fb` | 1,034 | 0 of 201 | 0 | 2 of 594 | 2.4 |
| `--probe --hard`, seed 62, no cluster | the same | 1,034 | 0 of 662 | 0 | 3 of 149 | 3.9 |
| `--narrow`, seed 63, nine families | the same | 54 | 0 of 11 | 0 | 2 of 30 | 5.4 |

The first row and the fifth to seventh met every limit. The others exit with 1, for these reasons.

- **The hard mix has 2% to 5% of false alarms, against a limit of 1%.** Each of its networks is built to lose five digits or more, so a small error there is mostly luck or an exact symmetry, which a check's noise does not share.
  It had [as many without probes](../decisions/guards-in-passes.md#the-trials).
- **48 bits are less exact than numpy, by design.** Five families had over three times its error, on six trials each. The three false alarms are 1.2%, and were raised in whole doubles, since a narrow job in doubt begins again.
- **Ratios of few trials are noisy.** One seed of the second row had 3.4 in a family that is under 1.8 over all three. The 5.2 of samples rests on six trials, and the 3.9 on eleven.

**What they say little about.** The probe alone passed at most 183 of the hard trials; it rightly doubted nearly all. By the bytes sent, 240 of the first narrow trials got 48 bits. They had 51 of the errors, and 102 passed within three runs, with errors of up to 4e-12.
That is far from the 3,000 errors on which the probe rests.

## Other tries

The references were long doubles, state vectors or qiskit.

| part | tries | outcome |
|---|---|---|
| Probes of many equal slices, and of very long sums | about 60 | [N1000](../bugs/N1000-long-sums-outgrow-a-probe.md). The trials showed [N1001](../bugs/N1001-gauges-of-a-long-sliced-index.md). |
| Sweeps in arithmetic, jax and `--out`; integers | about 35 | [N1002](../bugs/N1002-problems-lost-after-the-job.md) |
| Tiny samples by the 200,000 | 2.4 million | [N1003](../bugs/N1003-tiny-samples-estimates-too-low.md) |
| After that fix, 1,470 random structures with six kinds of values | 2.9 million samples; 120,000 jobs, plain, probed, sliced or with environments | 11 and 1 estimates too low. No error above 1e-10 passed. |
| Entries over the whole range of doubles, after N1004's fix: also probed, sliced, and on a cluster | 42,000 beside those in its entry | Right or `Inexact`. |
| Lattices and norms, most of them symmetric, with entries from 2^-600 to 2^600 | 7,741 | The same. How many ran in sectors was not counted. |
| Symmetric norms in bad gauges; the trials' families with environments | 156; 126 | The same. |
| Large batched and elementwise products of up to four tensors | 6,874, of which 5,718 were `bounded` | The same. The closest error was 0.99 of its bound. |
| N990's network, with its small terms' size mostly in one factor | 201 | The same. Those that passed at once had errors under 0.01 of their estimates. |
| Observables of 17 kinds of quimb state; light cones and amplitudes of 61 qiskit gates; quimb circuits that were cut off, copied or changed | about 300 calls | Right or refused, but for N1002. quimb's six contracted kinds of circuit are refused. |

**A wrong guess.** Six symmetric norms seemed to have passed with errors of up to 5e-9. The long doubles had lost those digits, on a worse order than Harrow's. A reference is now made on two orders, each at two scales, and the steadier counts.

**Third runs.** Eight plain Clifford circuits of 21 qubits on eight nodes all passed their probe, with trails under 2e-5 apart and estimates near 1e-11. So the third run that one of 27 qubits has needed is still not explained.
