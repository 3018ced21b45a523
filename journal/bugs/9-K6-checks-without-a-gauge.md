# 9-K6. Checks without a gauge still repeated a loss

Found by independent tests of accuracy and of replanning. [Z34](Z34-two-columns-round-alike-in-a-check.md)'s network passed 1e-9 off as a sweep, and with environments and an `atol`. A wide job was up to 5e-4 off, and claimed 1e-16.

## Cause

The gauge had a list of kinds that it skipped, and no test sent that network through them.
In wide arithmetic the cause is another: a sum's noise is added to the low part before the terms cancel. What is left is a whole number of that part's last places, about 64 values, of which one is 0.

## Fix

Sweeps, their quadratic readings, eigenvalues, environments and the mirror have the gauge. A wide sum gets a little more noise after it has cancelled. [The decision](../decisions/a-gauge-for-every-kind.md) says how.

`tests/test_every_kind.py` sends each hard input through each kind of job, and lists the gaps with their reasons. It found one more case, the means of `evolve`.

| wrong with no alarm, of 400 seeds | format 9 | now |
|---|---|---|
| a sweep | 14 | 0 |
| a sweep with means | 20 | 0 |
| environments | 34 | 0 |
| wide: closed, in a batch, as a sample, with environments | 6, 4, 6, 7 | 0 |
| closed, batch, samples, eigenvalues, sectors, the mirror | 0 | 0 |

No input is known that shows the fault in the mirror or in a search, since neither keeps the order of its steps.

A new layout without blocks used to drop the mirror, and so would change the gauge in the middle of a check. That was found by reading, and format 9 had it too. Such a layout now keeps the mirror (`RelayoutInSectors`).

A plan says whether it has the new gauge (`Checks::gauges_every_kind`), and gets it only once all nodes have format 10. So no run is partly with it and partly without. The wide noise has no bias, so runs may mix nodes with and without it.

## During an upgrade

An independent test found 5 of 150 such sweeps wrong while one node of five had format 9, since their plans cannot have the gauge. Nor can they ask for more first runs: format 9 refuses that.
But any node makes a further run when it is told to. So a node of format 10 that adds up a sweep, environments or a wide job without the gauge now asks for three checks. That also serves the jobs that format 9 accepted.
The same script now gives none of 150 wrong, and `ChecksDuringAnUpgrade.ASweepWithoutAGaugeRepeatsNoLoss` none of 200. Such a job takes four runs in place of two.

It remains where a node of format 9 adds up the sums, and for wide samples, whose further runs the members decide by themselves.

## Cost

Medians of 8 seeds, in seconds of one core on a crowded machine, with the runs of all 8:

| job | format 9 | now |
|---|---|---|
| `evolve`, 18 qubits, 35 terms | 0.38, 17 runs | 0.35, 16 |
| `evolve`, 6 qubits, 300 steps | 0.37, 30 | 0.41, 29 |
| `powers`, 12 spins | 0.11, 24 | 0.12, 24 |
| `eigenvalues` | 0.027, 16 | 0.029, 16 |
| `expectations`, 5 × 5 | 0.024, 16 | 0.026, 16 |
| environments, 6 × 6 | 0.014, 17 | 0.016, 17 |
| a wide lattice | 0.32, 16 | 0.29, 16 |

404 accuracy trials, which are closed jobs, have the same estimates to the bit, and the same 1,272 runs.
