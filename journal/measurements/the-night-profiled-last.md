# The night, profiled before and after the aligned gangs

**The night gained 1.01 by the clock, or about 1.05 allowing for the machine. Twice the pace of e27441a8 is still missed.**

Single runs under `perf`, on 32 threads of a Zen 3 that ran nothing else, with three kills. The two commits ran on different machines of that kind. All 40 answers were right in each run, and every cap held.
Between them lie [fewer pieces](../decisions/fewer-pieces.md), [one span for both factors](../decisions/one-span.md), cheaper exchanges and shorter planning.

| core-seconds | seconds | zgemm limit, GFlop/s | TFlop | computing threads | of which generated kernels | careful sums | etcd | idle |
|---|---|---|---|---|---|---|---|---|
| `night --seed 96001`, 92f3e52a | 187.0 | 1,146 | 149 | 5,299 | 2,587 | 69 | 202 | 198 |
| the same, 011bdbd7 | 184.5 | 1,015 | 152 | 5,226 | 2,723 | 48 | 194 | 227 |
| with `--tcp-only`, 011bdbd7 | 208.0 | 980 | 151 | 5,287, and 622 for links | 2,529 | 54 | 204 | 166 |
| `night --plain --seed 95005`, 92f3e52a | 120.7 | 1,073 | 67 | 3,301 | 1,198 | 197 | 138 | 231 |
| the same, 011bdbd7 | 122.2 | 1,112 | 67 | 3,415 | 1,183 | 299 | 133 | 190 |

In the second row the generated kernels took about 4% longer for the same jobs than in the first.

| core-seconds, and in generated kernels | `lattice-00` | `-01` | `-02` | `deep-09` | `deep-07` | `lattice-08`, with the same plan |
|---|---|---|---|---|---|---|
| before | 800, 356 | 366, 184 | 184, 93 | 243, 131 on 74 nodes | 124, 78 on 37 | 282, 160 |
| after | 700, 363 | 323, 193 | 162, 94 | 228, 136 on 64 | 123, 78 on 32 | 283, 169 |

**The plain night gained nothing.** Its lattices fell from 1,595 core-seconds to 1,474. But `deep-03` ran four times, and took 317 where it had taken 66. That is probably where the careful sums rose.
Its probe must have left a doubt, and we did not know why. A kill had struck it. Alone on 40 or 64 nodes the same network took two runs, once without a kill and twice with two. Earlier nights also had plain circuits that ran a third time.
[N1060](../bugs/N1060-a-deep-circuit-took-four-runs.md) later got the four runs without a kill: its probe lies at the edge of the margin.

## The roofline

Multiplying takes 3,150 of the night's 5,900 core-seconds, at [59 to 95% of the processor's limit](../decisions/kernels-at-the-ports.md). The target allows about 4,800, so all else would have to fall from 2,750 to 1,650. Its largest parts:

| chunk copies | the system, in computing threads | the check's sweeps and care | idle | etcd | around large products | the nodes' other threads | the benchmark's Python |
|---|---|---|---|---|---|---|---|
| 440 | about 450, of which 195 copying | 250 | 227 | 194 | 165 | about 170 | 75 |

The rest is bookkeeping in hundreds of functions. The kills cost about 130, which are counted above.

Designs built and measured for this target: [generated kernels](../decisions/generated-kernels.md), [probes](../decisions/probing-by-default.md), [fewer passes and larger tiles](../decisions/fewer-passes.md), and aligned gangs.
A level of Strassen for the chains was not built. It would save an eighth of 430 core-seconds, less its additions, and would need a new argument for the check.
