# Fusing diagonal gates

**Circuits of CZ, ZZ or iSWAP gates take a third fewer flops, and about 1.3 times less time.**

## The problem

[Joining diagonals](diagonals.md) had cut the plain night's deep circuits from 19.3 to 13.4 TFlop. A count by hand said that more was there. A step costs as much as the qubits that it changes, and those that only control it are free.
At each gate one of the two qubits must stop and wait for the other, unless one step moves both. So a step on k qubits can complete 2k − 1 gates: 1.33 multiply-adds a gate at 4 × 4, and 1.6 at 8 × 8. The plans had 2.0 to 2.5.
Annealing moves one tensor at a time, and a better grouping is a dozen moves away, all of them uphill.

## The design

`src/plan/order/fusion.h` takes a sweep's operands apart, and builds the steps again. Each sums up to three indices of the running tensor, and then every new index that it can without widening it. The step that sums the most for its cost is taken,
where the cost includes what it adds to the tile. The result is one more candidate, so it is used only where it scores better. The layout now also counts a step's controls when it gathers steps for a tile, since each has up to four.

## Options

Eight circuits of 24 to 27 qubits: four of the plain night, Trotter steps on 5 × 5 and on a chain, random diagonal gates, and the same with half of them dense. These are sums for 512 nodes of 64 MiB. *Work* is predicted core-seconds.

| | TFlop | passed over, GB | sent, GB | work |
|---|---|---|---|---|
| before | 6.83 | 363 | 84 | 306 |
| only counting controls in a tile | 6.83 | 365 | 82 | 304 |
| two indices a step, operands of up to 2^8 | 4.24 | 301 | 85 | 249 |
| the same, of 2^7 | 4.45 | 292 | 79 | 246 |
| the same, with a charge for leaving a member's share | 4.31 | 304 | 84 | 252 |
| with a charge three times as high | 4.44 | 310 | 91 | 262 |
| **three indices, 2^9** | 4.62 | 281 | 87 | 247 |
| three indices, 2^10 | 4.48 | 288 | 75 | 234 |

The bytes vary by a tenth with any change, as with the seed. The row for 2^7 had the lower charge for the share too. We had expected that charge to save traffic, and removed it.

`harrow.contract`, checked, on one thread of a loaded Ice Lake, in CPU seconds. These are single runs, side by side, whose answers agreed to 12 digits. A star marks a third run.

| | Trotter, 4 × 6 | chain of 23 | random diagonal gates, 4 × 6 |
|---|---|---|---|
| before | 11.7 | 4.4 | 12.4 |
| two indices, 2^8 | 8.6 | 5.8* | 9.2 |
| **three, 2^9** | 8.4 | 4.4* | 8.5 |
| three, 2^10 | 7.9 | 3.4 | 11.0 |

Six more chains took a median of 3.8 s against 4.7, and six more grids 4.8 against 6.3. Two of those twelve needed a third run, against one before, which is too few to tell apart.

The time falls by less than the flops. The passes and the bytes remain, and a step with many matrices has few rows for each.
The disguised workloads have no zeros, and gain nothing.
