# Other instances of the fixed faults, tried independently of the code

Each change was tried as it landed, with inputs that its author had not seen. The references were numpy, exact fractions, mpmath, and symmray's own contraction.
All ran on four overloaded cores with AVX-512, so no time here means anything, and the AVX2 kernels were not tried. The scripts were not kept.

## Numbers

| change | what was tried | found |
|---|---|---|
| F1, quimb circuits | 380 random circuits with controls, raw and parametrized gates, copies, initial states, and every `contract`, `max_bond` and `dagger` | 341 right, 39 refused; no plain circuit was refused |
| F3, `--out` | 8 values, to both ends of a double's range | nothing |
| F4, jax | 25 random networks with no output given, under `jit` | nothing |
| F5, `einsum` | 150 integer products of up to 70 bits, and 16 special cases | none wrong; 8 of 41 to 49 bits are refused |
| resets, `gphase` | 17 circuits | none wrong; `gphase(x) q;` is refused |
| F6, symmray | 60 states on random graphs, lattices and cylinders, in four groups, with odd tensors: 343 norms, vectors, expectations and environments | nothing |
| F2, shared results | 27 sweeps that underflow or cancel, 18 operations on them, 20 ordinary batches | **Wrong:** `(z + z) ** 2` and `(-z) * (-z)` lost the verdicts, and gave a logarithm of -inf. **False alarms:** five batches with a rounded zero. Both fixed, and tried again |
| | The same again, after the changes to the check | **Wrong:** `einsum` gave one problem of 100 with an error of 3e-7, and one of 1,000 with 1e-7, where `contract` raises. Fixed, and tried again; it still allows n times the tolerance for a cancellation that chance explains |
| observables | 76 calls: terms in four forms, MPOs, PEPOs, gradients, Pauli sums, circuits that are not unitary | nothing |
| sampled care in a check | 400 complex jobs that drop seven terms in each of 2 to 32 steps, in a few rows | the estimate was at least 98 times the error. So few trials cannot show odds of 1 in 1,000 |
| generated kernels | 550 lattices and circuits of about 2^17 to 2^19 entries: bonds of 2 to 7, real and complex, slices, environments; 74 are exactly zero | nothing; one estimate seemed too low, but long doubles showed the error to be numpy's |
| sector tiles | 400 networks in Z2, Z3, Z4, U(1) and U(1)×U(1), two in five with the symmetry broken in two entries; about 60% ran in sectors. 24 more on gangs of 2 to 7, and 67 that cancel or underflow | none wrong, and no estimate too low |

## Clusters

| change | what was tried | found |
|---|---|---|
| F7, format 6 | A folder of e27441a8, killed with 16 jobs of all kinds, five of them with checkpoints; again once the kernels had changed | all right; the five resumed at their checkpoints; keys, tokens, quotas and deletions held |
| | Upgrading host by host, against the instructions | Nothing lost, but upgraded nodes advised `recover`, which would split the cluster. Fixed, and tried again |
| F8, archive | Six clients submit, fetch, delete, cancel, revoke and set quotas. Amid that the voters are destroyed; destroyed in a power cut; restored from backups; destroyed after an upgrade | all that was confirmed came back, in all four |
| | After one recovery, the new voters and two more of the ten nodes | Records held, but 14 large results were lost, of 47 results in all. Only one copy is sure to be off the voters |
| | The voters come back empty, without `--rejoin` | They found a new cluster, and the survivors advised emptying their own folders, which hold the archive. That advice is gone |
| F9, repair | Six pairs of holders in turn: wiped, rotten, truncated, unlinked, paused, replaced | all 64 results kept |
| F10, `down` | Six states of a result | **Lost** after a `harrow result` that printed only "too many entries", or could not save. Fixed, and tried again. A `HEAD` of the result counts as a fetch |
| F11, F12 | The packets of a job on a gang of four | With `--tcp-only`, 1,393 of 1,399 large packets look random, against 64 of 930 without. The other six were not identified |
| F14, queue | A fifth of `night --symmetric --crowd --small --at-once` on 40 nodes, with a kill; stopped after six minutes | 46 jobs right by then, and none refused |
| racks | Of three racks, one paused under a job, then another destroyed | nothing |
| copies within a host | `tests.faults.soak --nodes-per-host 3 --seed 41`, cut short after 13 faults and 37 jobs | No answer wrong, nothing lost. Two jobs stood still for 87 s, one of them saving before a preemption; the cores were starved |

F13 was only read. F15 was not tried on other instances, and neither was the probe in single precision.

## Changed tests

The changes to the Python tests and the scheduler's simulation were read, and those of other C++ tests were not. All follow a replaced policy, or are as strict as before, with one loss:
`test_patience_runs_out_while_every_node_is_busy` went with the queue for submissions, and its successor does not test `patience`.

## References for the symmetric workloads

| design | why it lost |
|---|---|
| Isometric sites, as in the other lattices | Gauges that keep the symmetry give no weight to entries whose ket and bra differ in charge on a bond. Those are most of them, so a lost block would pass. |
| A product state that every site preserves | The lattice's last column cannot absorb its charges, and terms of the other physical state add nothing. |
| Determinants | A norm with ket and bra apart needs sign matrices that a bosonic state does not have. A circuit would have to be a line. |
| **One generic instance of each shape, with a recorded value** | Chosen. Recording all takes about 40 minutes of one core. Seeds differ only by gauges, scales and shuffling. |

Aer had not finished a circuit of 26 qubits after 15 minutes, so amplitudes come from a vector over the half-filled states. The two agree to 5e-15 on the four small circuits.

## The margin of pairs, the joint spread, and generated kernels with AVX2

All went through `harrow.contract` on one machine, with the default check and tolerance. **No wrong result passed, and none passed with too low an estimate.**

| change | what was tried | reference | jobs | errors above 1e-10, all caught | alarms |
|---|---|---|---|---|---|
| a margin of 128 for the first pair | The six families of `low_rank`, and gates of rank 2 but for one or two last places; real and complex gates, always in a complex network. 366 had AVX2 | long double | 857 | 27 | 69 |
| the joint spread in matrix products | Sums of 130 to 700 terms, some of them 2^36 to 2^58 below the largest, through either factor or both; five patterns, one of which cancels; real and complex. 289 had AVX2 | exact | 1,064 | 198 | 325 |
| | The same with 2^38 to 2^41 in one factor, where a check used to take care, and smaller losses, to look for low estimates. 189 had AVX2 | exact | 2,967 | 0 | 0 |
| generated kernels with AVX2 | Steps of 2 to 256 terms that drop small ones in some rows, and the families of `lossy`, widened | long double | 938 | 235 | 313 |
| | Circuits on 2^14 entries or more, with environments: bonds of 2 to 7, and dense, sparse, real or badly scaled gates. The 5,768 environments of those that passed were compared too | long double | 713 | 133 | 232 |

601 split jobs ended after their first pair, and their estimates were at least 12 times their errors. So few trials cannot show odds of 2 in 100,000.
Two of all the alarms had errors below 1e-12.

**`with_ballast` alone did not reach the new margin.** Once split, such jobs took about 3e5 flops a run, and checks are turned only from 1e7 on.
So these trials also had a ring of three 128 × 128 matrices whose trace is exactly 1. The split families in `bench.accuracy` and `tests/test_splitting.py` have no such ring.

AVX2 was forced by linking the program with a call of `hwy::SetSupportedTargetsForTest`. A profile of some circuits and products showed generated code, the AVX2 panels, and no AVX-512 function of the engine.
It was not confirmed job by job which kernels ran. Gangs, and a processor that has only AVX2, were not tried.
