# Probing by default

*The probe has since been [removed](../bugs/A3-probe-misses-sampled-care.md). The audits remain.*

*The guards have since [moved into the passes](guards-in-passes.md), real jobs are probed too, and the missed split [is cured](checked-splits.md#a-miss-and-wider-shifts).*

## The problem

[A check cost a whole run](cheaper-checks.md), so the night did 150 TFlop for a workload of 100. A probe in single precision existed, but was off for three reasons.
A sector that noise shrinks could hide an error from it. Its audits did not cover memory between steps, which a second run in doubles does. And with those audits it cost 1.7 to 1.95 runs.

## Closing the hole

The probe's result is the exact value plus a martingale: each rounding, times its exact environment. Its variance is 2^58 times the answer's only while it rounds about the same numbers.
The hole is a martingale whose variance dies as it returns to its start. So the variance must be made independent of the probe's own luck.

| design | outcome |
|---|---|
| A floor of noise alone, relative to each tensor's norm | Reasoned. If the shrinking sector is most of the norm, the floor shrinks with it. `shrunk at any size` has such networks. |
| Evidence that no step cancels | Reasoned. A sector with no weight in the norm cancels unseen, and so does one that loses a bit in each of 24 steps. |
| A floor of 2^-22 of the rms, a *trail* that compares sketches of the two runs, and a rule that no leg of steps may enlarge anything by 2^44 | Built: "Guard a probe by a floor of noise and a trail, and audit each pass". It missed none of about 1,050 true errors. **Checked independently of the code, it passed 7 of 38 wrong answers,** real and complex. |
| **The trail, and a floor that grows with the leg's operator norms** | Chosen. The same networks: 0 of 87. |

Our wrong guess was that hiding an error takes two cancellations within one leg. But a sector at 2^-18 of the norm, which the trail does not see, can be shrunk by one cancellation in each of forty legs, and only then lose its digits.
`shrunk first` is that network. A lower threshold would not do. With a trail that sees η of the norm, N entries, and a leg that can enlarge by κ, the answer's unseen roundings are κ η √N times the floor.
That needs κ below 2^8 at 2^24 entries. So the floor is now multiplied by κ η √N / 64, if that exceeds 1, and there is no threshold. The 64 leaves a margin of 32 where every inequality is tight.

- **κ must be tight.** Frobenius norms give a factor of 2 for each gate. Five power iterations, once for each phase, give 1. An operand too large for a tile has a leg of its own, where only its largest entry counts.
- **The floor is seldom raised.** It was 1 times the least for circuits, products and gauged lattices, up to 16 for real norms and mixed bonds, and 2^19 for a Gaussian D=4 norm whose bond weights fall by 0.3.
  That one still passed, with an estimate of 9e-12 and trails 1e-3 apart, since later rows damp the floor. A wider one may not, and then costs 2.6 runs.
- **Sound trails** differed by 1e-7 to 4e-5, against a limit of 2e-3.
- **A block that cancels wholly is a needless doubt.** It is all noise, 2^-54 in one run and 2^-24 in the other, so the trails differ. That cost a third run in 1 of 130 plans of a small Clifford circuit.
  On a cluster one seed of the planner gave such a plan every time, with trails 1 apart. A random phase for each column of a gate did not remove that, and one for each entry did.
- **Exact zeros get no floor,** so sparse gates stay fast. A fused multiply-add of gauged numbers gives zero by chance once in 2^24.

It is an argument, and no proof. The trail is one real number, so a difference of m η passes about once in m times.

## The trials

`python -m bench.accuracy --probe --hard`, with seeds 1 to 6 and about 50 families, missed **none of 3,274 true errors,** and gave no estimate that was too low. At most 130 of the trials were not probed, because their audits did not fit or they were bounded.
504 errors were in the four families of shrinking sectors, and 88 in the two that reach 2^20 entries. About 670 came from runs in which two trials in 11 were distributed.
Checked independently of the code, it missed none of 810 more, and none of 190 flipped bits in running jobs went unnoticed.

Those trials came before the care was sampled for 16 terms. After it, seeds 12 to 16 with 18 trials a family and no cluster **missed 3 of 5,705,** each about twice the tolerance. That is within the stated odds of 1 in 1,000.

| seed, family, trial | error, estimate | how it was checked |
|---|---|---|
| 13, `contrived: SU(2)`, 16 | 2.4e-10, 8.1e-11 | By a probe in real numbers, which is not the default. |
| 16, `PEPS correlation (real)`, 3 | 1.7e-10, 7.6e-11 | Likewise. |
| 13, `split: cancelling on both sides of a gate`, 8 | 2.2e-10, 6.5e-11 | By a shifted pair, with no probe. **It is missed under default settings too,** and was not examined. |

With the random phases that every large complex job gets, the complex trials missed none of 1,501. False alarms were 36 of 1,413, and the most sensitive family had up to 29 times numpy's error.
Seed 11 ended early: the trials do not expect `mantissa` to raise for problems whose exponents lie far apart.

**The price is a rounding of each leaf.** Most families' errors were 1 to 2 times numpy's, but those of `excited sector` and `rare outcome` 8 to 13 times. Their checks had that noise before, since they move the leaves too.

## Cheaper audits

A shadow used to take every block through a whole phase, at 17 to 29% of the work by the cost model, and a long phase had no cheap one.

| change | shadows' share of the arithmetic |
|---|---|
| Audit each pass, and fold its untouched modes in one sweep | 0.4 to 1.7%, and a phase of a thousand gates can be audited too |
| Take the steps backwards, once for all blocks with the same operands | That share over the 30 to 50 blocks of a member. Weighing operands had been 3% of a lattice with bonds of 5. |
| Do a tiny phase twice | no shadow is built for thousands of small steps; not timed alone |

What is left is one more read of each tensor between passes, and two between phases. The first pass's input is read after that pass, which has brought it into the cache. On a crowded Ice Lake those reads took 7 to 10% of a run.
Summing the folded blocks and casting one shadow forwards would cost the same, but would judge no block before a member's last.

**Seals** cover the time between steps: an integer sum of the elements, which is carried in the low half of what was a magnitude's noise. So no record grew, and no exchange changed.

## What it gains

Checked over unchecked running time, on 32 nodes and 32 quiet cores of a Zen 3. These are single runs; the unchecked ones repeated to 2%. Lattices have 40 rows.

| | unchecked, s | check in doubles | probe, with plain stores | **probe** | aim |
|---|---|---|---|---|---|
| `strip` | 5.05 | 1.98 | 1.90 | **1.88** | 1.5 |
| `strip-3` | 4.75 | 2.08 | 1.80 | not timed | |
| `deep` | 2.27 | 2.04 | 1.76 | **1.68** | 1.5 |
| `deep --plain` | 2.13 | 3.23 | 2.48 | not timed | 2.1 |
| two products of 4800³ | 3.46 | 1.97 | 1.60 | not timed | 1.3 |
| `strip --plain`, in real numbers | 1.94 | **2.00** | 2.30 | 2.13 | 1.5 |
| `compact`, which is not probed | 0.06 | 1.6, in three runs side by side | | | 1.3 |

**Every aim is missed, and real jobs keep the check in doubles.** The roofline is 1.5. In a profile of the first, second, third and sixth rows, the guards took 10% of all time: seals 5.0, folds 2.3, the floor 1.6 and the screen 1.0.
That is 0.2 of a run. The seal is the first to touch each tensor, so its share is probably mostly the wait for memory. The other 0.2 of `strip` is not explained.
We suspect the plan, whose blocks and layouts are made for doubles: a row of floats has twice the lanes, and a block of 2^15 entries has too few spectators to fill them.

- **Sampled care for sums of 16 terms,** in place of 8, took `strip` from 2.01 to 1.90. A group then drops twice as much, which the probe's doubled margin pays for.
- **A wrong guess:** that a pass should not stream its output past the cache if the guards are about to read it. Plain stores were 1 to 7% slower.
  "Sample a probed answer's care for 16 terms, and keep its output in the cache" has them.

The next steps are to make the seal, the fold and the floor while a chunk is copied, and to let the planner price both runs.

## Not built

| | why |
|---|---|
| A pair of shifted probes for `compact`, which would take it from 3 runs to about 2.2 | Those jobs are 0.7% of the night's flops. The three runs are the answer and one pair; a single run has the shifts' first order, 1e-8. |
| No probe for unitary circuits | The roundings of 4,000 gates, bounded by norms, give 1.4e-10 at 25 qubits. |
| Folds for `fat` | They would save 0.25 of a run on a tenth of the night, and need an argument of their own. |
| Carrying the probe's noise in a sketch of a few blocks | Each phase would multiply a sector by a χ² variable, whose logarithm has a negative mean: the same hole again. |
| Auditing only a sample of the blocks | A flipped bit of a mantissa moves a lattice's result by 1e-7 or less. No probe sees that, so nearly every single slip would pass. |
