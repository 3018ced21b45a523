# The peers and the disguised night in format 9

All ran on 32 virtual cores of an AMD EPYC (Zen 3: family 25, model 1, no AVX-512) that did nothing else. The night had one such machine, and the rest another. No run was dropped.
Later commits put a gauge on a check's bonds, and narrowed the proof for norms. They were not timed here.

## The targets

| target | figure | |
|---|---|---|
| `night`, 1.4 times the jobs an hour of a5aaf695 | 1.10 | missed |
| checked, twice as fast as cotengra with TBLIS: a plain lattice | 2.61 | met |
| the same, a plain circuit | 2.44, or 2.08 against TBLIS's best tuning run | met |
| the same, a physical circuit | 2.47 | met |
| the same, a physical state | 1.20, and 1.60 unchecked | missed |
| a chain of products, unchecked, 1.25 times as fast as numpy | 1.18 | missed |
| checked over unchecked at most 2.2, for every job of the nights | 1.08 to 2.08 on 13 networks | not shown |

The last target is probably missed: 8 jobs of the disguised night take three runs or five, and none of those was timed alone. [Earlier figures](../decisions/lifted-sums.md#figures) reach 2.9.

## The disguised night

`bench/run night --seed S`, with three kills, in alternation. All 240 answers were right, to 9e-14.

| seeds 0, 1, 2 | a5aaf695 | aec60dfe | ratio of medians |
|---|---|---|---|
| jobs an hour | 617.8, 652.8, 688.4 | 692.8, 717.9, 744.1 | 1.10 |
| processor seconds of the whole command | 7,543, 7,068, 6,780 | 6,706, 6,451, 6,300 | 0.91 |
| the engine's TFlop | 151.5, 150.4, 148.9 | 132.7, 134.0, 131.7 | 0.88 |
| the zgemm limit, GFlop/s | 1,051, 1,136, 1,050 | 1,078, 1,050, 1,031 | |
| the engine's share of that limit | 0.62, 0.60, 0.68 | 0.59, 0.64, 0.66 | |
| jobs with 1, 2, 3 and 5 runs | 0/32/8/0, 0/32/8/0, 0/32/7/1 | 12/20/8/0, 11/21/8/0, 12/20/7/1 | |

The gain is about what the proof for circuits saves: 11 or 12 jobs are certified in one run, and the engine does 12% less at the same share of the limit.
A disguised lattice has no proof, since its bra is not its ket's conjugate, and lattices end the night. With these flops, 1.4 times would need 0.8 of the zgemm limit.

## The peers

`python -m bench.peers.compare "Zen 3" --workload W --library L`, with the engine of 8c1a8441. There were three rounds, each with a new seed and in a random order.
`bench/peers/results.csv` has every run with its error, and [the manual](../../docs/performance.md#beside-the-peers) has the medians.
The versions were cotengra 0.8.4, pytblis 0.0.16, numpy 2.4.6 and qsimcirq 0.22.1.

The peers get [the same formulation as before](peers.md#the-peers-formulation). For a physical state, the bond weights are multiplied into the sites, each ket is merged with its bra, and the sites are scaled so that the sweep needs no exponent. All that is off the clock.
Harrow gets the night's shuffled job of 4,000 tensors, on 32 nodes of 128 MiB. The two physical jobs were chosen before any was timed beside a peer.

qsim gets dense two-qubit gates with the one-qubit gates multiplied in, fuses them itself, and runs on 32 threads with denormals as zeros. Converting the circuit is off the clock.
It has only single precision, so its answer must be right to 1e-3 where the others' must be right to 1e-10. Its errors were 4e-7 to 8e-7 on `deep --plain`, and 9e-6 on `trotter-critical`.

Each peer first ran once with each `--merge`, and the fastest setting was used in the rounds:

| workload | peer | seconds, by `--merge` |
|---|---|---|
| `ground-d3` | TBLIS | 13: **6.73**, 20: 15.53 |
| `strip --small --plain` | TBLIS | 8: 11.36, 12: **7.19**, 16: 11.37 |
| `strip --small` | TBLIS | 8: 10.21, 12: **6.90**, 16: 10.56 |
| `trotter-critical` | TBLIS | 10: 8.19, 12: **6.45**, 14: 7.50 |
| `trotter-critical` | qsim | 6: **4.23**, 8: 4.44 |
| `deep --plain` | TBLIS | 10: **6.87**, 12: 7.12, 14: 7.74 |
| `deep --plain` | qsim | 6: 2.93, 8: **2.73** |
| `deep` | TBLIS | 10: 7.57, 12: 8.11, 14: **7.47** |

The circuits varied most. On `deep --plain` checked Harrow took 2.87, 3.31 and 4.29 s, and TBLIS 7.03, 8.35 and 8.07 s in the same rounds, so the last round's ratio was only 1.88.
On `deep`, TBLIS took 7.71 s where it had taken 6.67 s beside format 7, with no cause known. Against that older time, checked Harrow would be 1.70 times as fast, and not 1.96.
Why Harrow gains less on `ground-d3` was not profiled.

For lack of time, cotengra with numpy ran only on `fat`, and TBLIS on all but `fat`. `strip --small --real` made way for `ground-d3`, which is real too; in format 7, checked Harrow took 2.55 s for it and TBLIS 2.47 s.
Qulacs 0.6.14 and Aer 0.18.4 ran once on `deep --plain`, with `--merge 6`, in 27.85 and 15.34 s. They were not tuned and lacked the peers' settings for malloc, so the table omits them.

## Checked over unchecked

The medians above give 1.34 for `ground-d3`, 1.33 for `trotter-critical`, 1.66 and 1.83 for the plain and the disguised strip, 1.36 and 1.33 for the plain and the disguised circuit, and 1.90 for `fat`.
These jobs ran once each way, alone on 32 nodes of 128 MiB. Each took two runs when checked.

| `bench/run night ...` | checked, s | unchecked, s | ratio |
|---|---|---|---|
| `--physical --job quench-d4` | 9.48 | 4.76 | 1.99 |
| `--physical --job overlap-d2` | 12.64 | 6.07 | 2.08 |
| `--physical --job compact-05` | 0.77 | 0.71 | 1.08 |
| `--plain --job lattice-15` | 4.93 | 2.68 | 1.84 |
| `--symmetric --job lattice-02` | 1.68 | 1.50 | 1.12 |
| `--symmetric --job deep-01` | 2.23 | 2.02 | 1.10 |

## Other figures

Each ran once, and every answer was right. Format 7's figures are from other machines, so a difference is no measured gain or loss.

| `bench/run ...` | format 9 | format 7 |
|---|---|---|
| `z2 --verify no`, and with `--no-symmetry` | 2.43 and 4.50 s: 1.9 times | 1.9 |
| `half-filled`, likewise | 1.59 and 3.23 s: 2.0 times | 3.7 |
| `u1`, likewise | 1.26 and 23.61 s: 19 times | 9.8 |
| `hubbard`, likewise | 0.92 and 30.90 s: 34 times | 48 |
| `samples --width 12` | 0.083 s; cotengra does 1,963 a second: 61 times | 0.11 s; 19 times |
| `samples --width 16` | 0.88 s; cotengra does 509 a second: 22 times | 2.0 s; 3 times |
| `tiny`, a job alone | 54.3 ms, p99 78.3 ms | 39 ms |
| `tiny`, from uneven users | 168.9 a second; median 158 ms, p99 514 ms | 269 a second |
| `calls`, `einsum-4` | 0.63 ms | 0.7 ms |
| `calls`, `product-2000` | 33.2 ms, numpy 22.9 ms: 1.45 times | 1.75 |
| `calls`, `product-2000-unchecked` | 30.2 ms, numpy 23.6 ms | |

`tiny` is worse than format 7's figure. A job cost etcd 39.5 ms of processor time and the nodes 21.6 ms. It was not run in alternation with an older commit, so the cause may be the code or the machine.
Most of the larger ratio for `samples` comes from cotengra, whose rate was 0.3 to 0.4 of what format 7's figures imply. Harrow's own times are 1.3 and 2.3 times shorter.
