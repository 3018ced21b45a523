# When to draw another sweep, and when to stop

Three inputs showed the search spending its effort in the wrong place. Each change below was measured by itself, on a busy host.

## A nearly square lattice

The first sweep of a 13 × 14 norm ran the long way in 6 of 24 shufflings, at up to 4.7 times the flops. No repair turns a sweep round, and only large networks drew another.
Now a small network's sweep is drawn again whenever its repairs have settled. Over twelve shufflings the dearest plan has 1.10 times the flops of the cheapest.

## A light cone on a heavy-hex device

The light cone of one qubit after nine kicked Ising steps has 803 tensors once simplified. Its flops varied 19 times with the seed.
We guessed that the search gave up too early. A trace showed something else: single sweeps are estimated at 0.7 s to 37,000 s, about one in ten is good, and annealing turns no 13 s sweep into a good one.
The first round draws four, and later rounds go mostly to annealing. So the cure is more draws, at 0.09 s each, and they come after the ordinary search, which thus loses nothing.

| rule for more draws | result |
|---|---|
| none | 6 of 12 seeds over 5e11 flops, the worst at 1.6e12 |
| up to 48, if a sweep leads and the network is compact | 4 of 24, the worst at 2.3e12 |
| up to 96, if a sweep leads and is not long | the same four |
| **up to 96, if the sweeps differed tenfold and the best is within three times the leader** | two of those four are left, at 7.1e11 and 7.6e11 |

An unlucky seed then still cost 12 times the best, so we looked for a cheaper draw. Of its 0.08 s, the first order takes 0.024 and the repairs 0.055.

- **The first order predicts nothing.** Of 70 draws, the five best began with 2^42.6 to 2^52.6 of work, and the eight cheapest beginnings all ended badly. So draws cannot be screened.
- **Repairs are a better lottery.** One draw in 14 ends below 2^37. Five quick repairs of the same sweep reached about that for 6 sweeps of 12, in 0.3 s. Four repairs with beams twice as wide did for none of 12, in 0.8 s.

So a sweep is now repaired again until that has failed twice in a row. These are means over 48 seeds:

| failures before a new sweep | share of the estimated run | planning, s | predicted run, s | seeds over 3e11 flops |
|---|---|---|---|---|
| a new one each time | 0.4 | 1.38 | 3.05 | 5 |
| a new one each time | 0.8 | 1.51 | 2.49 | 1 |
| 3 | 0.4 | 1.43 | 2.83 | 6 |
| **2** | **0.8** | 1.61 | 2.04 | 0 |
| 3 | 0.8 | 1.77 | 2.22 | 2 |
| 3 | 1.2 | 1.78 | 2.03 | 0 |

Those plans have 4e10 to 1.7e11 flops, but the rule was chosen on them. **Of 48 other seeds, three were still over 3e11, and one had 1.3e12.** So luck is rarer, and not gone.
The first sweeps of that last seed differed only 2.7 times, so it drew no more. The other two ran out of their share. Only this one network was tried. The 20 compact, kicked and Trotter circuits of the nights kept their plans and their planning times.

## A very long strip

A random-bond Ising strip of 8 × 10,000 has 150,000 tensors and runs in a moment. The first round heeded no budget: a fifth of the whole call went into a greedy order that lost, and as much into annealing.
No order can save more than the best one takes. So with 10,000 tensors or more, the round ends once it has outlasted that run. The call went from 39 to 14 times a loop in numpy.

The rest is spread out, and in proportion to the tensors: Python 26%, the search 20%, the layout 18%, the runs 16%. Coming near the loop needs a plan that repeats one row.

## The physical night's plans

[That night's table](physical-night.md) suggested needless slices, and real forms that were missed. Both came from planning for 512 nodes with a core each, where a lone job's time is all that counts.
With the 32 cores that the night has, none of its 34 physical jobs is sliced, `ipeps-d2` has 0.21 TFlop, and `quench-d3` is real.
Each is within 17% of its plan for one node with ample memory, but for `quench-d4-cylinder`: 0.89 TFlop against 0.56. `ground-d5` and `overlap-d3` have the flops of that plan, so memory does not explain their pace.
