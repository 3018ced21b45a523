# Error estimates

## The problem

A result must be within 1e-10 or say that it is not. The estimate has to travel in the 48 bytes
beside each piece, cost next to nothing, and stay quiet on 4,000-step networks that are fine. A
rigorous bound (contract the absolute values) was ruled out by reasoning: it grows exponentially
with the depth of any circuit.

## How it was judged

`tensor_noise_perf` runs families of networks through the real kernels, 60 of each with rising
severity, and compares with long double. A *miss* is an error above 1e-9 with an estimate below
1e-10. A *false alarm* is an error below 1e-11 with an estimate above 1e-10.

Each step measures c, the norm of its terms over the norm of their sums. The candidates differ in
how much of the noise that earlier steps amplified a later c amplifies again. With A the
amplification so far:

- **none**: A = c. **half**: A = c A / 2. **full**: A = c A.
- **white**: as full, but noise is taken to be white, so only the norms of whole tensors are needed.
- **power p**: A = c A^p.
- **second run**: every leaf moved by up to 2^-51, and the two results compared.

Misses / false alarms (before products took three multiplications):

| family | wrong | right | none | half | full | white | p = 0.5 | **p = 0.75** | p = 0.9 | second run |
|---|---|---|---|---|---|---|---|---|---|---|
| 4,000 random real matrices | 0 | 60 | 0/0 | 0/0 | 0/60 | 0/60 | 0/0 | 0/0 | 0/0 | 0/0 |
| circuit amplitude | 0 | 60 | 0/0 | 0/0 | 0/0 | 0/0 | 0/0 | 0/0 | 0/0 | 0/0 |
| strip, gauges of condition 1 to 10 | 2 | 32 | 2/0 | 0/19 | 0/32 | 0/32 | 2/0 | 0/0 | 0/17 | 0/0 |
| strip, gauges of 10 to 10,000 | 58 | 0 | 25/0 | 0/0 | 0/0 | 0/0 | 7/0 | 0/0 | 0/0 | 0/0 |
| second eigenvector, loss in 1 step | 26 | 25 | 0/0 | 0/0 | 0/0 | 0/0 | 0/0 | 0/0 | 0/0 | 0/0 |
| over 2 steps | 26 | 25 | 20/0 | 0/0 | 0/0 | 0/0 | 3/0 | 0/0 | 0/0 | 0/0 |
| over 4 steps | 27 | 25 | 27/0 | 3/0 | 0/0 | 0/0 | 27/0 | 10/0 | 4/0 | 0/0 |
| over 10 steps | 26 | 25 | 26/0 | 19/0 | 6/0 | 4/0 | 26/0 | 26/0 | 19/0 | 0/0 |
| over 40 steps | 27 | 23 | 27/0 | 27/0 | 27/0 | 27/0 | 27/0 | 27/0 | 27/0 | 0/0 |
| over 400 steps | 31 | 21 | 31/0 | 31/0 | 31/0 | 31/0 | 31/0 | 31/0 | 31/0 | 0/0 |
| alternating signs | 30 | 22 | 30/0 | 13/0 | 0/0 | 0/0 | 30/0 | 30/0 | 13/0 | 0/0 |
| an entry cancels, and is picked later | 26 | 25 | 26/0 | 26/0 | 26/0 | 0/0 | 26/0 | 26/0 | 26/0 | 0/1 |
| an exact small entry is picked | 0 | 60 | 0/0 | 0/0 | 0/0 | 0/34 | 0/0 | 0/0 | 0/0 | 0/0 |

The other candidates are one-line changes to `exposed_noise` in `noise.cc`. "Half" is in commit 53006e7.

## What it showed

**No method that looks only at norms sees loss that is spread thin.** When the signal follows the
second eigenvalue, and that is above the root mean square of them all, no step cancels at all. The
noise grows in one direction, and only a vector can remember a direction. Even the two candidates
that cry wolf on every random chain miss all of the 40-step cases.

The first guess, "half", was wrong. Any geometric memory diverges once every step cancels by more
than a fixed factor, and a gauge does just that while its errors stay bounded. A power cannot
diverge: steps that each cancel by c suggest at most c^4, which is about what gauges cost.

## The choice

The power 3/4 always, as it is the longest memory with no false alarm; and a second run whenever it
is cheap or asked for. That left large jobs blind to thinly spread loss:
[thinly-spread-loss.md](thinly-spread-loss.md) closes most of that hole.

Only reasoned about: a single-precision shadow of every tensor would see what the second run sees,
for half as much again in memory, traffic and time. A shadow on sampled tiles must start afresh in
each pass, so it forgets the direction too.

## Calibration

With 2^-53 for a step's rounding, the estimate was two to three times too low on real workloads:

| embedded | estimate | error against the reference |
|---|---|---|
| `strip --small` | 2.6e-15 | 8.1e-15 |
| `strip --small` with bonds of 3 | 2.1e-15 | 3.7e-15 |
| `deep` | 7.0e-15 | 2.0e-14 |
| `compact` | 3.1e-15 | 4.7e-15 |

So it is now three times that. With this, and products in three multiplications, the chosen column
changed in two rows: mild gauges 0/1 (7 are now wrong and 27 right), and 4 steps 6/0. Chains of
positive matrices spanning 40 orders of magnitude score 0/0.

Then a 4,000-tensor PEPS norm (5 × 400) was run with a gauge on every bond, against the same
network without:

| gauge | error | estimate |
|---|---|---|
| diagonal, entries from 1e-3 to 1e3 | 9e-15 | 2.6e-13 |
| the identity plus a quarter of a Gaussian matrix | 2e-14 | 3.7e-13 |
| Gaussian matrices, ten seeds | 3e-12 to 1.8e-10; five above 1e-10 | 5e-9 to 8e-8 |

Gaussian gauges really do use up the tolerance, but the estimate is 80 to 6,000 times too high, so
the other five raise `Inexact` too. We blamed the count of old roundings, and now let it fade when
terms line up. That won only a factor of two (3e-9 to 5e-8), and the false alarm among mild gauges.
The rest is probably one bad gauge being counted in several steps. It is not solved.

## Cost

Weighing rows between steps would take about a tenth of the time (counted, not timed), so only the first tile is
weighed, and each that is four times heavier, coming or going, than those weighed so far. That took
under 1% of the samples in profiles of the phases of `strip` and `deep`, and 8% in a sliced circuit
whose tensors are only a few tiles. A distributed multiply does not weigh its terms, and takes them to be as large as the factors' norms suggest.

## Underflow

Entries that underflow beside a large one are gone in both runs, so only the running estimate can
see them. It notes the processor's underflow flag, and from then on carries a bound on what was
lost. Letting that grow as white noise does was a mistake that a test found: the lost entry grew by
1 a step, the bound by 0.7, and a wholly wrong answer had an estimate of 1e-14. It now grows with
the operand's largest entry. The squares that are summed for norms raise the same flag at 1e-154,
which is why such ranges can give a false alarm.
