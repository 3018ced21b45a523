# Planning for less time

*[Searches that found nothing](needless-searches.md) has later figures.*

## The problem

A lone `strip` was planned for 1.8 s and `deep` for 0.6, out of 3 to 10 s in all. All figures here are CPU seconds of `harrow plan` on the workload's own file, on one core of a busy Xeon,
process start and unpacking included. The lone jobs are means of three seeds. The night's are planned as a busy cluster plans them, for a sixteenth of 32 cores.

| | before | now | predicted time or work, now / before |
|---|---|---|---|
| `strip` | 1.81 | 0.39 | 1.00 |
| `strip --plain` | 1.57 | 0.65 | 1.00 |
| `strip --plain --real` | 1.10 | 0.37 | 1.01 |
| `deep` | 0.56 | 0.29 | 0.99 |
| `deep --plain` | 0.94 | 0.59 | 1.01 |
| the night's 16 lattices and 12 deep circuits | 29 | 14 | 1.00 |
| the same, plain | 34 | 18 | 0.99 |
| the night's 8 compact circuits | 19 | 17 | 1.00 |

## Where it went

No function had over 5% of the profile. A log of the stages showed that most of them were not needed.

- **`strip` built 28 programs, and now builds 5.** Three finalists were laid out, and then the winner again, since a small node has memory for one plan. The winner is now put aside in its encoded form.
  A search for the block size ended after two sizes that were no better. Without slices or grids the score has one valley, so one that is 3% worse now ends it.
- **A build asked the kernels about each run twice,** for its workspace and for its time, though a lattice has the same run in each row (`plan/run_costs.h`). And the thousands of small stems
  that make operands each had a search for phases, which can only find one.
- **Splitting tried three quarters of a lattice's tensors** before it gave up. A sample of 64 now decides.
- **Greedy orders and bisections were annealed** although they had 10^8 times the work of a long sweep.

## What a stage is worth

The rule had been a budget, a tenth of the run, and any stage that fitted in it was done. But a stage that is likely to save 0.5% is not worth 10%. Now each optional stage has a likely gain,
and is done if that exceeds its cost (`Budget::justifies`).

| stage | what we saw it save | taken as |
|---|---|---|
| the layout of a further finalist, on a long network | 6%, 4% and 3% in three of about 30 trials, and at most 1% in the others | 0.5% |
| the same on a compact network | up to 16% | 10% |
| another round, once repairs have found nothing | 0.3% on `strip`, 0.8% on `deep` | 0.5% |
| [the ends](sweep-ends.md) | about 30 typical steps on lattices, and little on circuits | 16 steps |

A second of planning costs a lone job a second. On a busy cluster it costs a core-second, and the night's jobs take 100 of those each. So there nearly all these stages still pay, and are still done.
The night's planning was 1% of its work, and most of what is left is the annealing of compact circuits.

## Deep circuits send 9 to 10.5 GiB, and not 7

The 7 came from a count of light cones. A 5 × 5 circuit is cut into stretches of gates that leave four or five qubits alone (`layout/reorder.h`), and each stretch ends in an exchange.

| tried | GiB, for the night's first 5 × 5 circuit on 32 nodes |
|---|---|
| as it was | 10.4 |
| 100 attempts at each stretch and not 12, or five times the noise in them | 10.3, 10.5 |
| a search for phases that remembers 32 ways and not 8 | 10.4 |
| no gates merged: 18 stretches and not 22, but 7% more flops and 3% more time | 10.1 |
| stretches that fit a block, and no longer ones | 10.5 |
| stretches that fit a 32nd of the state, and not a 16th | 9.1 |

Only the last helped. On a busy cluster the program was shaped for the 15 nodes that its tensors suggest, and then needed 17 to 32. It is now built once more for its fewest nodes, which saves the night's twelve
circuits 2% of their bytes. Merged gates let a light cone spread faster, so the next idea is to cut the stretches first, and to merge only within them. The unmerged circuit bounds what that gains at under a tenth.

## Left to do

- A norm's real form takes 0.1 s for its leaves with bonds of 2, and 2.2 s with bonds of 3. That is double-double arithmetic without fused multiply-adds, one entry at a time.
- Choosing a network's form costs a rough search of each, 0.15 to 0.25 s, and the winner's is then made again.
