# Diagonal gates and copy tensors

## The problem

Once lattices ran in real numbers, deep circuits were the largest part of the plain night: about two fifths of its processor time, half of that in multiplications that already
ran at zgemm's rate. Only fewer operations could gain. And the aim that "many diagonal steps cost about one pass" had been met only for users who wrote hyper-indices themselves.
Everyone else gives a ZZ rotation as a 4 × 4 matrix, and paid for all sixteen entries.

## The options

| option | |
|---|---|
| Kernels for sparse operands | They would save multiplications, but the planner would still think that each gate needs both its qubits local, and could not commute them. Not built. |
| [Split the gates](splitting.md), as before | It helps shallow circuits only. On a deep one the narrowest cut crosses no gate. |
| **Join the indices on which a tensor is diagonal** | quimb calls this a diagonal reduction. The engine already takes an index that is repeated on a tensor, so only the structure changes, and the values stay in their file. |

Every order of the given network is at most as dear on the joined one, so no two plans are compared. A dense tensor is ruled out by its first few entries.

## What it gave

Predicted by `harrow plan` for 128 nodes of 64 MiB on 32 cores, unchecked, with the tensors shuffled. *Before* includes splitting, where that paid.

| network | TFlop before | after | GB before | after |
|---|---|---|---|---|
| Trotter steps of an Ising model, 5 × 5 | 1.49 | 0.53 | 13.8 | 6.4 |
| the same on a chain of 26 | 2.58 | 1.19 | 9.5 | 7.9 |
| the same on a random cubic graph of 26 | 3.12 | 1.16 | 56.4 | 18.3 |
| the same with all 25 spins coupled | 2.66 | 0.16 | 10.2 | 4.7 |
| eight Fourier transforms of 26 qubits | 4.27 | 0.23 | 14.8 | 4.2 |
| CZ and random one-qubit gates, 5 × 5, 100 cycles | 0.96 | 0.62 | 10.6 | 7.1 |
| the same on 7 × 7, 20 cycles | 33.2 | 8.2 | 270 | 100 |
| the same on 5 × 5 with CNOT | 0.96 | 0.63 | 11.0 | 8.2 |
| the same with half the gates fSim | 0.96 | 0.69 | 10.6 | 11.2 |
| a spin glass of 25 × 55, with copy tensors | 0.65 | 0.15 | 21.2 | 2.8 |
| the norm of a PEPS whose sites are copy tensors, 12 × 55 | 3.50 | 0.00 | 51.4 | 0.0 |
| the plain night's twelve deep circuits, with iSWAP | 19.3 | 13.4 | 137 | 140 |

Run on 70 nodes of 64 MiB that shared 12 cores of a busy Xeon, once each, in processor seconds:

| | Trotter, 5 × 5 | `deep-00` | `deep-04` | `deep-09` | `deep-11` | the eight shallow circuits |
|---|---|---|---|---|---|---|
| before | 47.0 | 45.0 | 62.3 | 104.9 | 17.8 | 25.1 |
| after | 25.5 | 39.7 | 55.5 | 92.5 | 13.9 | 15.5 |

The time falls by less than the flops, since the passes over memory and the bytes remain. One shallow circuit of the eight was slower joined than split. The disguised workloads have no zeros, and gain nothing.

## What went wrong, and what did nothing

- **It opened a cliff.** With all spins coupled, each index lay on 26 tensors, and the order search ignored those on more than 24. Its orders were four times too wide: on 18 nodes the job became
  four times slower than before. The limit is now 64, which is more than the qubits of any state vector. That network now needs the 14 nodes of its state.
- **Diagonal weights on a state's bonds would have hidden its norm,** since [the real form](real-norms.md) needs bonds that are on two tensors. A diagonal matrix changes no cut, so only
  tensors with three or more axes count towards the quarter that must lose an index.
- **We expected to have to teach the planner about hyper-indices in a tile.** Counting them when steps are reordered changed no predicted time by more than 1%. Charging for them in the order search
  moved the times both ways, by no more than another seed does. Neither was kept.

A norm whose own sites or gates are diagonal is joined, and then stays complex. That was far cheaper in the one case tried, but the two forms are not compared.

A tile still holds the hyper-indices that its steps only read. Leaving those outside would make passes longer; by the profile that could save up to a tenth of these jobs.
