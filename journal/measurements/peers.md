# The peers at their best

A comparison with a badly used library says nothing. This is how the settings in
[docs/performance.md](../../docs/performance.md#beside-the-peers) were chosen. [The third comparison](#the-third-comparison) is the present one. In the first, all figures are single runs on the 32-core Xeon, in
useful GFlop/s, on 4 rows of `strip`, 16 cycles of `deep` and one multiply of `fat`, unless said otherwise.
Every answer was right.

The peers run the real generators' networks, shortened, and not a loop over one tensor of the right size:
that way their answers are checked, and `deep` gets its real pattern of gates.

## cotengra + numpy

The load average was between 1 and 26.

| log2 of an operand's elements | 12 | 14 | 16 | 18 | 20 |
|---|---|---|---|---|---|
| `strip`, as it comes | | | 32 | | 27 |
| `strip`, threaded transposes | 56 | 96 | 78 | **100** | 62 |
| `deep`, as it comes | | | 45 | | 51 |
| `deep`, threaded transposes | 58 | 85 | 88 | **115** | |

`fat` gave 471 as it comes, and **824** with threaded transposes. Threading them is our addition, but a user
who profiled would make it too. We stopped there: running the steps piece by piece in cache would be
Harrow's method, not numpy's.

## Cyclops

The load average was 55 to 320, and 32 ranks that wait for each other could not be timed at all. So the
formulation was chosen on 8 ranks (16 for `fat`), and differences under a fifth mean nothing.

| | tried | GFlop/s |
|---|---|---|
| `strip` | result's indices stored soonest summed first / as they come / soonest last | 31 / 37 / **39** |
| | moved before the step, with operands of 2^12 / 2^16 / 2^18 (load 300) | 34 / 32 / 39 |
| `deep` | the same three orders | 32 / 31 / **32** |
| `deep`, 24 cycles | mapped by Cyclops / results placed by hand / also moved before the step | 19 / 26 / **38** |
| | moved, with operands of 2^14 / 2^16 / 2^18 | 18 / **38** / 21 |
| `fat` | mapped by Cyclops / results placed by hand | **575** / 547 |

Placing the results alone was not enough. A step of `deep` that summed an index over which its operand was
spread took 2.5 s, against 0.3 s for the others; moving the operand first brought it to 0.5 s.

Two checks that we did not hobble it. A separate program, tuned by hand for a helical strip alone, gave 42
on the same 8 ranks, and 123 on 32 when the machine was quiet. And a 4096³ multiply on 16 ranks gave 546 as plain
matrices, against 457 to 496 with twelve interleaved indices; `fat` has six, and matrices would need a
change of layout between multiplies besides.

## On all 32 cores, quiet

One short run of each setting chose those of [the first comparison](#the-first-comparison). GFlop/s:

| | tried | `strip` | `deep` | `fat` |
|---|---|---|---|---|
| numpy | operands of 2^18 / 2^16 | 64 / 108 | 80 / 70 | 942 |
| | the same, with malloc on huge pages and a shorter spin of BLAS's threads | 130 / **143** | 126 / **150** | **1,004** |
| Cyclops | operands of 2^16; ranks free / bound to cores | **94** / 90 | 104 / **116** | 1,111 / **1,276** |
| | smaller operands / 2^18 | 84 / 65 | 93 / 115 | |
| | `strip`: only results placed by hand; `fat`: indices in order of use | 55 | | 1,223 |

The settings that we had chosen under load would have cost numpy half its speed. A first table, taken at a load of
190 to 410, ranked nothing; it is in commit 4ad0a86.

## The first comparison

One job, at an older commit, `a50d0c6`, on another machine: 32 virtual cores of a Xeon (AVX-512) with 125 GiB, under Debian 12.
Medians over the rounds, with the least and the most in brackets. Nothing else ran on the machine.

| workload | system | what ran | seconds | GFlop/s | % of the limit | peak MiB × processes | error |
|---|---|---|---|---|---|---|---|
| `strip` | Harrow, `a50d0c6` | all | 26.1 (25.6–27.0) | 553 (535–563) | 32.4 (28.1–32.6) | 56 × 32 | 5e-14 |
|  | baseline, `fbad079` | all | 33.9 (33.2–36.0) | 425 (400–435) | 24.7 (20.3–26.3) | 55 × 32 | 5e-14 |
|  | cotengra + numpy | 6 of 167 rows, **scaled up** | 91.6 (88.8–94.7) | 157 (152–162) | 9.1 (8.2–9.2) | 3,935 × 1 | 4e-15 |
|  | Cyclops | 6 of 167 rows, **scaled up** | 168.5 (155.8–168.9) | 85 (85–92) | 5.0 (4.3–5.6) | 143 × 32 | 4e-15 |
| `deep` | Harrow, `a50d0c6` | all | 3.2 (3.1–3.2) | 340 (338–350) | 19.7 (17.1–21.2) | 32 × 32 | 1e-14 |
|  | baseline, `fbad079` | all | 4.0 (3.7–4.1) | 269 (264–292) | 15.6 (14.8–16.0) | 30 × 32 | 9e-15 |
|  | cotengra + numpy | 28 of 113 cycles, **scaled up** | 7.4 (7.2–8.2) | 146 (133–151) | 8.5 (6.7–9.1) | 2,158 × 1 | 6e-15 |
|  | Cyclops | 28 of 113 cycles, **scaled up** | 16.5 (15.5–20.2) | 65 (54–70) | 3.5 (3.2–3.8) | 134 × 32 | 6e-15 |
| `fat --small` | Harrow, `a50d0c6` | all | 4.1 (4.1–4.2) | 1,264 (1,246–1,264) | 73.3 (63.2–76.5) | 47 × 64 | 5e-15 |
|  | baseline, `fbad079` | all | 6.1 (6.0–7.1) | 853 (733–864) | 49.4 (37.2–52.3) | 46 × 64 | 3e-15 |
|  | cotengra + numpy | all | 4.7 (4.7–4.9) | 1,098 (1,064–1,103) | 63.7 (55.9–64.4) | 3,378 × 1 | 2e-15 |
|  | Cyclops | all | 6.2 (6.0–6.5) | 829 (800–857) | 48.1 (40.6–51.9) | 230 × 32 | 1e-15 |

Seeds: 98434, 98435, 98436. The zgemm limit before each round, in GFlop/s: 1,652, 1,972, 1,725.

So on `strip` Harrow is 1.3 times as fast as the baseline, 3.5 times numpy and 6.5 times Cyclops: short of the
tenfold that we aim at. On `fat --small` numpy, which needs the whole problem in one process, is only 15% slower.
The limit moved by 19% between rounds while the times barely did, so trust the seconds.

Cyclops did better in the single, shorter runs by which we chose its settings: 94, 116 and 1,276 GFlop/s, on 4 rows, 20 cycles
and two multiplies. The last equals our rate. We did not find why it slows on the longer networks.

**Scaled up** means that the peer ran a whole network of the same width but shorter. Its rate is the flops
of a plain sweep of that network, a site or a gate at a time, over its time. Its seconds are the full
workload's flops at that rate. Counting the merged steps' own arithmetic, this is true to 4% for `strip` (6 rows against
20), and favours the peers by about a quarter for `deep`, whose ends merge better than its middle.

## The second comparison

It adds TBLIS, two circuit simulators and a real lattice, and shows Harrow with and without its check. Every system now runs the whole of a workload, so nothing is scaled up.
It ran at commit 0975d22, on an older EPYC (32 virtual cores, AVX2), with the seeds 76686, 92803 and 98238. We meant to make three rounds, but the time allotted ran out in the third, so some have two.
Median seconds; each run is in `bench/peers/results.csv` at commit 3df12dc:

| | Harrow, unchecked | Harrow | TBLIS | numpy | Qulacs | Aer |
|---|---|---|---|---|---|---|
| `strip --small` | 4.03 | 5.98 | 7.04 | 15.11 | | |
| `strip --small --real` | 2.13 | 2.92 | 2.50 | 6.01 | | |
| `deep` | 4.44 | 5.59 | 6.62 | 12.22 | 9.91 | 17.30 |
| `fat --small` | 7.03 | 10.18 | 7.60 | 7.12 | | |

Settings chosen on a busy machine had misled us before, so `bench/peers/compare.py` tunes each peer on the machine at hand. Seconds on the EPYC, for a short network, by log2 of an operand's elements:

| | numpy | TBLIS | Qulacs | Aer |
|---|---|---|---|---|
| `strip`, 6 rows | 12: 3.26, **16: 2.87** | **12: 1.45**, 16: 2.03 | | |
| the same, real | 12: 1.58, **16: 1.26** | **12: 0.49**, 16: 0.75 | | |
| `deep`, 32 cycles; 10 for the simulators | **14: 2.88**, 16: 3.33 | **12: 1.45**, 14: 1.85, 16: 2.42 | **4: 0.88**, 6: 1.32 | 6: 1.57, 8: 1.57, **10: 1.56** |

TBLIS's best was the smallest size tried there. On 8 cores of a busy Xeon, smaller ones were no faster (3.05 s at 2^8 against 2.19 at 2^12 on `strip`, and 1.94 at 2^10 against 1.88 on `deep`).
The comparison now tries those too.

**Our wrong guess was that numpy stood for cotengra.** TBLIS is about twice as fast, because it never transposes, and so can afford smaller operands with less wasted arithmetic. Against it,
the 3.5 times of the first comparison becomes 1.7 on a short strip, and 1.2 with the check.

Qulacs's wheel has no AVX instructions. Compiled for the processor it took 10.5 s against 18.0, in one pair of runs on a very busy machine, so the table uses that build.

## The third comparison

It brings back Cyclops, now also in real numbers. It ran on an EPYC with Zen 5 (32 virtual cores, AVX-512), with the engine of commit 7a39606 and the seeds 80095, 6516 and 12727.
[The table](../../docs/performance.md#beside-the-peers) has the results. No error was above 3e-14.

Each peer was tuned on the quiet machine, one setting at a time, by single runs of a short network: 6 rows of `strip`; 32 cycles of `deep`, or 16 for Qulacs and Aer; one multiply of `fat`, or two for Cyclops.
Seconds, with the setting of the table in bold:

| | setting | `strip` | the same, real | `deep` | `fat` |
|---|---|---|---|---|---|
| numpy | log2 of an operand's elements | **12: 1.78**, 16: 2.18 | 12: 1.06, **16: 0.82** | 12: 1.88, **14: 1.73**, 16: 1.99 | |
| TBLIS | the same | 8: 2.96, **12: 3.49**, 16: 1.16 | 8: 0.66, **12: 0.32**, 16: 0.43 | 10: 0.86, **12: 0.78**, 14: 0.99 | |
| | the same, on the whole workload | 8: 6.90, **12: 3.45**, 16: 5.88 | **12: 1.80**, 16: 1.92 | 10: 3.32, **12: 3.76**, 14: 4.17 | |
| | kernels for AVX-512 / AVX2 | **1.16** / 1.85 | **0.32** / 0.41 | **0.78** / 1.18 | **1.24** / 1.90 |
| Qulacs | qubits in a fused gate | | | **2: 0.75**, 3: 3.48, 4: 4.66 | |
| Cyclops | log2 of an operand's elements | 12: 2.91, **16: 2.81** | 12: 1.22, **16: 0.97** | 12: 3.54, 14: 3.98, **16: 3.34** | |
| | new indices stored last / first / all by when they are summed | 2.81 / **2.51** / 2.80 | **0.97** / 1.01 / 1.04 | 3.34 / 3.31 / **3.22** | **3.24** / 3.43 |
| | tensor moved before a step / within it | **2.51** / 3.85 | **0.97** / 1.64 | **3.22** / 3.31 | |
| | ranks bound to cores / free | **2.51** / 2.88 | 0.97 / **0.94** | 3.22 / **3.20** | 3.37 / **3.24** |
| | OpenBLAS 0.3.34 / Debian's 0.3.21 as SkylakeX | | | | **3.24** / 3.52 |

Binding OpenMP's threads gained nothing beyond the noise; TBLIS ran with it on the complex strip alone.

Three traps, each of which could flatter us:

- **TBLIS does not recognise Zen 5,** and silently takes generic kernels: 19.6 s on `strip --small`, against 3.5. `BLIS_ARCH_DEBUG=1` shows its choice.
- **A short network misled the tuning.** It chose operands of 2^16 for TBLIS on `strip`, which are 1.7 times slower on the whole workload. We caught that before the rounds.
  On `deep` we found only afterwards, in one run, that 2^10 is about a tenth faster than the table's 2^12, and did not repeat the rounds.
  `bench/peers/compare.py` now tunes on whole workloads. Cyclops, tried on whole workloads with 2^12, was slower than with 2^16: 16.2 s on `strip`, and 19.8 on `deep`.
- **Aer did not fuse a gate.** Its answers were the same to the last bit at every setting of `fusion_max_qubit`, and its metadata, on a smaller circuit, says that fusion was not applied.
  So its figure here is for two-qubit gates, and presumably was in the second comparison too. `bench/run peers` now has Qulacs fuse them for it, but that gained nothing on 8 cores of a busy machine:
  10 cycles took 3.8, 3.9, 7.1 and 9.4 s with gates of 2, 3, 4 and 5 qubits. We did not try it on all 32.

**Cyclops** is commit c3f9582, which is 191 commits after 1.5.5, with HPTT 9425386. Its driver was written anew, and plays a list of steps made from `bench/peers/formulation.py`.
Cyclops transposes an operand back when it is freed, which the driver prevents. In an earlier try with another driver, the last and tiny dot product came out wrong on 32 ranks, so the timed runs leave it to numpy.
We did not see that again, in five runs on 32 ranks that gave it to Cyclops.

## The peers' formulation

cotengra and Cyclops get the same network, from `bench/peers/formulation.py`. Each step costs them one or more passes over
memory, so sites or gates are merged into larger operands, which trades arithmetic for passes. All bonds
between two operands are fused into one. For every peer, glibc's malloc is set to use huge pages and never to give memory back.

**cotengra 0.8.3** runs in one process, on 32 threads.

- With **pytblis 0.0.16**, which contracts tensors without transposing them first. Its operands had 2^12 elements: two sites, or six qubits.
  One later run of `deep` with five qubits took 3.32 s, which is less than Harrow's median with the check.
  We set `BLIS_ARCH_TYPE=skx`: left alone, it does not recognise this processor and is five times slower.
- With **numpy 2.4.6** and its own OpenBLAS. numpy transposes on one thread, so we give cotengra a `tensordot` that shares the copy among all. That makes it about
  twice as fast as it comes. Its best operands had 2^12 to 2^16 elements.

**Qulacs 0.6.14** and **Qiskit Aer 0.18.4** keep the whole state vector, in doubles. They get the circuit as dense two-qubit gates, with all one-qubit gates
already multiplied in (`bench/peers/state_vector.py`). Both ran with no further fusion: it slows Qulacs, and Aer declines to fuse these gates.
Qulacs's published wheel uses no AVX, so we compiled it for the processor. qsim is left out because it computes in single precision.

**Cyclops**, from its development branch after 1.5.5, is compiled at `-O3 -march=native` with HPTT for transposes. It runs on 32 single-threaded
ranks of Open MPI 4.1.4, over shared memory, with the AVX-512 kernels of OpenBLAS 0.3.34. No tensor keeps a home copy, and none is transposed back before it is freed.

- `strip` and `deep`: operands have up to 2^16 elements, three sites or eight qubits. The large tensor is
  placed by hand, over the indices that are summed furthest in the future, and is moved before a step that sums one of them.
  A result reuses the storage of an earlier one. The last, tiny dot product is left off its clock.
- `fat`: each multiply is one contraction of two tensors with six indices, mapped by Cyclops. Building the
  operands from their factors is left off its clock.
