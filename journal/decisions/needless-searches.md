# Searches that found nothing

**The problem.** After [the first cuts](planning-time.md), planning still took 0.65 s of the 2 to 3 s of `deep` and `strip --small --real`, and longer than the run of `half-filled`.

Times are CPU seconds of `harrow plan` on the workload's own file, with process start and unpacking, on a busy Ice Lake. Two builds always ran alternately. One build's time varied by up to twice between such comparisons.

| means of eight seeds, for 32 nodes | before | now | predicted run, now / before |
|---|---|---|---|
| `deep` | 0.85 | 0.46 | 1.00 |
| `deep --plain` | 0.91 | 0.60 | 1.00 |
| `strip --small` | 0.65 | 0.25 | 1.00 |
| the same, `--plain` | 0.57 | 0.19 | 1.00 |
| the same, `--real` | 0.24; 0.79 for seed 0 | 0.20 | 1.00 |
| `z2`, `fermionic` | 0.70, 0.64 | 0.48, 0.40 | 1.00 |
| `half-filled` | 1.17 | 0.71 | 0.99 |
| `u1`, `hubbard` | 0.29, 0.42 | 0.26, 0.30 | 1.00 |
| **sums for one seed, each job alone on 512 nodes** | | | |
| the night's 36 jobs without a given order | 23.0 | 15.3 | 1.00 |
| the same, plain | 28.3 | 21.0 | 1.01 |
| its 22 symmetric jobs | 19.9 | 16.0 | 1.02 |

The last 2% is the 3 × 9 circuit, whose time depends much on its seed: over twelve it was 3% slower, and sent 7% less. Planning for a busy cluster was not timed.

`bench/run cliffs --networks 80` gave the same plans before and after: a median of 0.574 times the sweep by hand, and 0.964 at worst. Its median planning fell from 0.73 s to 0.57.

**The floor** is about 0.13 s for 4,000 tensors: 0.08 to start and unpack, and 0.05 to build one program. Of `deep`'s remaining time, 45% is six layouts, 21% the search, and 17% the decision not to split.
No function has over 6%. In a node, counting allocations adds 8 to 13%.

## The changes

A log of every repair and round showed more than the profile did: most of the time went to searches whose result was thrown away.

| change | what the log showed | gain by itself |
|---|---|---|
| **The beam weighs moves from the boundary's legs,** keeps only the best few, and takes whole powers of 2 without a call. Splitting tests no product for exactness once one was inexact. | The beam was a third of all planning. | `deep` 1.03 to 0.85, real strip 0.56 to 0.45, `z2` 0.95 to 0.74 |
| **A short strip is not compact.** A tree counts as long if a long one is within 1.4 times of it. | Cheaper ends left the 12 × 23 strip with just under 64 steps' worth of work. It then got a compact network's budget, and ten rounds gained nothing. | real strip 0.42 to 0.26, plain strip 0.55 to 0.33, with the same plans |
| **Two minimum cuts** tell that a deep circuit should stay whole (`order/deep_splits.h`). | The split network's rough search took 0.37 s, to find 1.06 to 42,000 times the flops. | About 0.25 s of `deep`'s 0.85, by difference |
| **Fusion tries each set of advances once,** and keeps its sums as it goes. | It tried each in up to six orders. | `deep --plain` 0.93 to 0.76. The night's plain circuits were predicted 0.7% slower, on three seeds. |
| **Sectors try one sweep,** if the best order is even along its stem, and stop sooner at too many blocks. | In 22 jobs, the dense order beat both plain sweeps 18 times. No second sweep gained over 1%. | `z2` 0.74 to 0.55, `half-filled` 0.90 to 0.59, from separate comparisons |

## What lost

- **Counting gates, in place of the second cut.** A circuit with more gates than the square of its qubits has no narrow front in space, on average. But 28 qubits whose halves shared only ten gates then stayed whole, at 20 times the flops.
  The minimum cut between groups of qubits sees that. Gates that split in time, such as projectors, are why the first cut is needed.
- **No sweep at all, if the dense order is even in sectors.** On a Hubbard cylinder it was even, and yet had 1.8 times a sweep's work. Not committed.
- "Take a norm's sites in the turn that the dense order gives their kets" matched the sweep in 3 of 13 norms. In ten it had from 1.5 to 10^5 times the work: a dense order parts kets from bras. Reverted.

## What remains

- Every layout builds the thousands of small operands again. Sharing them would hold two programs at once, for which a small node has no room.
- The rough search of the whole network, 0.08 s, is repeated by the real one.
- The ends of a circuit take 0.06 s, and gain little.
