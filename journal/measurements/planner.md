# The planner's benchmarks

The full figures behind [the planner's page](../../docs/planner.md). All are from before symmetric plans, generated kernels and the cheaper check.

## The time that planning takes

| PEPS norm, bonds of 2 | cluster | predicted | planned in, on one core |
|---|---|---|---|
| 12 × 40 | 32 nodes of 128 MiB | 5 s | 0.1 s |
| 11 × 120, two sites open | the same | 4 s | 0.5 s |
| 12 × 167 | the same | 24 s | 0.4 s |
| 18 × 110 | 32 nodes of 256 GB and 8 threads | 7 hours | 137 s |
| 12 × 60 | 5 nodes of 64 MiB | refused | 16 s |
| 16 × 100 | 64 nodes of 64 MiB | refused | 46 s |
| 24 × 80 | the same | refused | 4 s |

The search ranks orders by time. So for the norm of an 18 × 56 PEPS on 512 nodes of 256 GB, the flops varied with the seed and the order of the tensors from 2.7e16 to 3.7e16, and the predicted time from 95 to 116 s.
Its bound was 36.5 GiB, before all bounds had [grown by 2 MiB](../bugs/N466-bound-left-no-margin.md).

## Against sweeps by hand

    bench/run cliffs [--networks 520] [--seed S] [--cores N] [--run 13]

draws irregular networks of 2,000 to 4,000 tensors, too wide for one node: strips with holes, necks, notches, vacancies, wandering edges, forks and side arms;
cylinders, tori, 3D bars, ladders with long bonds, and circuits on heavy-hex devices. Each has the sweep that a physicist would write from its
coordinates, and the planner sees only the shuffled graph. `--run` also contracts some on a cluster, against their known values.

Of the last 520, none was refused, and the median plan cost 0.64 times its sweep. **One was over 1.5 times,** with 1.66 times the flops, and the next worst was 1.32.
That one is on a cluster that the sweep fits with hardly a node to spare, as it does for one network in four. [Every earlier set of 520](../decisions/planner-cliffs.md#the-last-misses) also found a few misses, of up to 8 times,
which were then mended. So expect about one such network in 500. If a plan surprises you, try another `seed`, or more `planning_seconds`.
Thirteen more networks, one of each kind, ran on
a cluster and were right to 1.2e-13.

**Open indices** are met by sweeps from both ends. In a strip of 4,000 tensors with bonds of 2, 3 or 4, the density matrix of one site or two neighbours
took at most 1.04 times the norm's flops and 1.04 times its traffic, in 126 places. Its predicted time was within 1.04 times in all but one, which took 1.12.
It can need up to three times the norm's nodes, for the step in which the two sweeps meet. The rows between two distant sites cost four times as much as in the norm,
and the other rows no more.

## Beside the public planners

    .venv/bin/pip install -e '.[peers]'
    bench/run planner --networks FOLDER [--rows strip cubic ...] [--planners harrow ...] [--cores N] [--seed S]

`FOLDER` holds the files that `bench/planner/rows.py` names, from the cotengra, Jet and acqdp projects.
Every planner gets the same shuffled structure and as many cores, and ranks by flops. The benchmark
counts each path itself. Figures are log10 multiply-adds / log2 of the largest tensor, from commit
f0d5159 on an idle 32-core AMD EPYC, with cotengra 0.8.3, KaHyPar 1.3.7 and cotengrust 0.2.1.

| row | budget | target | Harrow | cotengra with KaHyPar | cotengrust |
|---|---|---|---|---|---|
| `strip` | 3 s, 1 core | 12.28 / 26 | **12.24 / 26** | 22.65 / 58 (took 9 s) | 23.83 / 59 |
| `deep` | 3 s, 1 core | 11.15 / 25 | **11.13 / 25** | 26.66 / 82 (39 s) | 13.66 / 37 |
| `compact` | 6 s, 1 core; peers 60 s | 10.16 | **10.16 / 27** | 11.21 / 31 | 11.71 / 32 |
| `compact-sliced`, 32 times smaller | the same | 10.31 / 22 | **10.25 / 22** | 54.82 / 22 (138 s) | 15.10 / 22 (78 s) |
| `peps-cluster` | 10 s, 1 core | 11.22 | 11.17 / 27.6 | 11.17 / 27.6 | 11.27 / 27.6 |
| `cubic` | 10 s, 1 core | 15.96 | **15.89 / 43** | 19.54 / 59 | 15.92 / 44 |
| `mps-mpo` | 10 s, 1 core | 8.02 | 7.97 / 13 | 7.97 / 13 | 7.97 / 13 |
| `sycamore-m10` | 10 s, 1 core | 9.86 | **9.80 / 26** | 10.66 / 29 | 12.98 / 33 |
| `sycamore-m12`, six open qubits, sliced | 10 s, 1 core | 13.09 / 29 | **13.02 / 29** | 15.43 / 29 (16 s) | 13.89 / 29 |
| `sycamore-m20` | 60 s, 32 cores | 18.1 | **18.02 / 52** | 18.37 / 52 | 18.36 / 52 |
| `sycamore-m20-sliced` | 5 min, 10 cores of the 32 allowed | 19.0 / 30 | **18.55 / 30** | 19.57 / 30 | 29.80 / 30 |

- These are single runs with seed 0. On seeds 1 to 3, Harrow's one-core rows differed by at most 0.01.
  The peers vary far more: another run gave cotengra 13.00 on `deep`.
- Harrow's column was measured again after [the sweeps were rewritten](../decisions/planner-cliffs.md), on a busy Xeon. No row moved by more than 0.01, but for the
  last, which fell to 18.52 on 8 cores. `sycamore-m10` gave 9.80 to 9.83 on four seeds.
- The nine one-core rows were measured once more after [planning was made cheaper](../decisions/planning-time.md), and none moved by more than 0.01. The two of `sycamore-m20` were not.
- Harrow's budget is for the search. Starting it and laying out added up to 0.5 s on `strip`.
- The peers get the network as it is, and cotengra reconfigures subtrees but does not anneal. Given a
  simplified network, annealing and 105 s, it was measured at 12.25, 11.13 and 10.16 on the first three
  rows. So Harrow's lead there is in time and in needing no preparation, not in the best tree possible.
- `sycamore-m12` is simplified by quimb first, for all three. cotengrust cannot slice, so cotengra
  slices its tree.

## On a running cluster

`bench/run NAME` reports the plan's bound beside the peak that it reads from outside. One run each, on
the same machine and commit:

| workload | nodes | bound, MiB | peak, MiB | bound / peak | sent |
|---|---|---|---|---|---|
| `strip` | 32 | 57.4 | 54.9 | 1.05 | 176 GiB |
| `deep` | 32 | 34.6 | 29.8 | 1.16 | 10.9 GiB |
| `compact` | 32 | 50.4 | 43.2 | 1.17 | 0 |
| `fat --small` | 64 | 53.7 | 47.0 | 1.14 | 48.3 GiB |
| `slices --small` | 1,000 | 11.4 | 7.8 | 1.47 | 0 |

We aimed at a ratio of 1.15. The gap is 2.5 to 7.3 MiB. Much of it is room for duties that most nodes do not have:
any member may also be the allocator of 1,000 nodes.

`tests/test_memory_bound.py` checks the bound on random plans. `tests/test_planner.py` contracts
`jet_sycamore_m10.json` to its listed value on nodes of 64 MiB, if `HARROW_NETWORKS` names `FOLDER`.
