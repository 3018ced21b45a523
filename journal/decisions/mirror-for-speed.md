# The mirror for norms without a symmetry

**The problem.** Eleven jobs of [the physical night](physical-night.md) are norms of real states, and four are complex norms that get no real form. All their intermediates are symmetric or Hermitian, and both halves were computed.
The mirror, which keeps one half, served only symmetric norms and [jobs that did not fit](../bugs/N1200-real-form-leaks-between-sectors.md).

## Options

We first suspected the premises of the real form. These are processor seconds for the night's small jobs, checked, on one thread of a busy host, in single runs.

| job | as given | mirror | real form, with the test of mixing off |
|---|---|---|---|
| `ground-d2` | 51.7 | 57.2 | |
| `ground-d3` | 9.8 | 8.6 | |
| `ground-d4` | 5.4 | 3.0 | |
| `ground-d5` | 4.3 | 7.8 | |
| `quench-d3`, whose real form is stable and takes 12.3 | | 22.9 | |
| `quench-d4` | 11.8 | 10.0 | 8.6 |
| `quench-d5` | 11.9 | 17.6 | 12.8, still as given |

- **A leaky real form, with a second plan in case of doubt,** would help `quench-d4` alone of these, by 14% over the mirror. It would give up the premise that N1200 needed, so it was not built.
- **The mirror always** loses with bonds of 5. Its sites must be absorbed whole, where the dense order absorbs a ket ahead of its neighbour's bra.
- **The mirror where it is predicted to win** was kept. It adds no entries together, so it is as stable as the plain contraction ([A11](../bugs/A11-mirror-let-rounding-grow.md)), and its premise is compared entry by entry.

The dense plan is made first, so small jobs, refusals and networks without a mirror are as they were. From 200 GFlop the mirror is laid out too, which takes up to a second or so. It must have the same assurance.

## What it gains

Full jobs, checked, on 32 nodes of 64 MiB. The seconds are the processor time of all nodes, with starting and planning, in single runs on a busy host.

| job | TFlop, dense and mirrored | GB sent | seconds | predicted saving | real saving |
|---|---|---|---|---|---|
| `ground-d2-ising` | 1.25, 0.75 | 28, 16 | 97, 81 | 32% | 16% |
| `ground-d3` | 2.07, 1.07 | 38, 19 | 143, 124 | 41% | 13% |
| `ipeps-d4` | 1.43, 0.74 | 16, 11 | 81, 63 | 28% | 22% |

Half of the flops save only a sixth of the time, presumably since the kernels for sectors are not generated as the dense ones are. The cost model misses a part of that, so the mirror must be predicted to save a ratio of 1.25.
Eight of the night's jobs then get it, and their flops fall from 7.7 to 4.2 TFlop a run. The whole night was not timed for this change alone.

The price is up to half as many nodes again: `ground-d2-ising` needs 22 in place of 15, and `quench-d4` 11 in place of 8.

[The limit of 1.25 was later lowered](towards-the-roofline.md#what-gained).

## Left

*[Passes in sectors](sector-passes.md) came later, and say why `ground-d2` had no mirror. On a busy cluster, few norms got one until [a fault was mended](sector-kernels.md#the-mirror-on-a-busy-cluster).*

Generated kernels for sectors would turn the other flops into time. `ground-d2`, 13 sites wide, got no mirrored layout for nodes of 64 MiB, and we did not find out why.
