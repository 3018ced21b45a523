# Thinly spread loss in large jobs

*All of this has since been [replaced](checked-by-default.md) by checking every result. Commit fe8854a has the code, and the trials as they are described here.*

## The problem

[error-estimates.md](error-estimates.md) ended with a hole. Only a vector can remember the direction
in which noise grows, a second vector is a second run, and so a job beyond 2e10 flops could be
wrong in every digit and say nothing. The budget for closing it was 3% of the standard workloads.

## How it was judged

`python -m bench.accuracy` runs 40 strips of each family in `bench/workloads/lossy.py`, losing 0 to 14
digits, with a random orthogonal or unitary gauge on every bond. The reference is a sweep of the
same arrays in long double. The lossy leg is fused with a bond of a Gaussian strip, every step is
widened 1,024 times, and 128 slices rule out the second run that cheap jobs get. A *miss* is an error
above 1e-9 with an estimate below 1e-10, and a *false alarm* an error below 1e-11 with one above
1e-10. Each count is out of the trials that were so wrong, or so right.

| family | real: misses before | **now** | false alarms before, now | complex: misses before | **now** | false alarms before, now | right, but run twice |
|---|---|---|---|---|---|---|---|
| second eigenvector, 10 rows | 19/19 | **0/19** | 0, 0/13 | 21/21 | **0/21** | 0, 0/14 | 2 |
| second eigenvector, 40 rows | 19/19 | **0/19** | 0, 1/15 | 21/21 | **0/21** | 0, 0/13 | 3 |
| second eigenvector, 400 rows | 24/24 | **0/24** | 0, 2/14 | 21/21 | **0/21** | 0, 0/12 | 3 |
| second at both ends | 0/22 | **0/22** | 0, 1/12 | 0/22 | **0/22** | 0, 0/11 | 11 |
| coupled sector | 23/23 | **0/23** | 0, 0/12 | 20/20 | **0/20** | 0, 0/14 | 3 |
| alternating signs | 19/19 | **0/19** | 0, 0/13 | 19/19 | **0/19** | 0, 0/15 | 3 |
| picked later | 22/22 | **0/22** | 0, 2/13 | 23/23 | **0/23** | 0, 0/12 | 3 |
| odd parity | 22/22 | **0/22** | 0, 4/16 | 22/22 | **22/22** | 0, 0/12 | 0 |
| Gaussian strip | 0/0 | **0/0** | 0, 0/40 | 0/0 | **0/0** | 0, 0/40 | 0 |
| unitary strip | 0/0 | **0/0** | 0, 0/40 | 0/0 | **0/0** | 0, 0/40 | 0 |
| Gaussian gauges | 0/6 | **0/6** | 2, 2/5 | 0/0 | **0/0** | 0, 0/35 | 0 |

Not widened, and in the planner's own order (`--narrow`), the same families had 162 misses in 333
before and have 0 now, complex odd parity included. False alarms went from 2 to 14 in 421.

## Real networks: the complex step

A real network multiplies zeros in three quarters of its arithmetic, so the second vector is already
paid for. Each leaf entry x becomes x + ihx with a random h, and the result's imaginary part is the
derivative. It costs nothing that we could measure: `deep --small` made real took 2.8, 2.7 and 3.1 s,
and as it is 2.9, 2.8 and 3.2 s.

The size of h was reasoned out:

- Random phases on the leaves, or an h the size of a rounding, change the real parts, and products
  of small integers would stop being exact.
- A comfortable h such as 2^-40 is wrong. With the sector at both ends the error is of second order,
  and h^2 would ruin a real part that roundings would not.
- So h is up to 2^-80. Second order is still seen, because the real part's own rounding is the other
  factor. Products in three multiplications leak h into sums that cancel exactly, so a real part
  within 2^20 of its step is returned as zero.

One thing went wrong. The squares of the steps raised the underflow flag, and a spin glass at a
beta of 12, right before, got an estimate of 1. Those squares are now fused, or left out.

## Complex networks: the probe

There is no spare lane, so something cheaper than the job has to decide on a second run. The first
two options were only reasoned about.

- **Pessimistic norms.** The earlier table shows that "full" and "white" miss all 40-step cases.
  Operator norms certify circuits, but no PEPS, so `strip` would run twice.
- **One slice of a heavy slicing.** It sees a lossy leg only if no cut ever falls on it, and nobody
  knows which leg that is.
- **Mean field.** A density matrix on each bond keeps every bond's sector at once, in any unitary
  gauge. Mixing makes it forget harmless noise. This was built.

At first it suspected nearly every full-size standard workload but the compact and fat ones, and
every long Gaussian or unitary strip. Rounding gave a density matrix a phase, each tensor passed the
sum of its inputs' phases to both its outputs, and so the phase doubled. With the matrices kept
Hermitian, the most that errors grow in any of the 94 standard networks, small ones included, is 5.9
times. The threshold is 3,000.

A chain losing seven digits was then woven into shuffled PEPS norms of full width: square, cylinder,
triangular and honeycomb, at four columns each, with and without matrices on the bonds. The probe
suspected all 32.

## The rehearsal

Mean field cannot see parity, and missed 11 of 23 complex odd-parity strips even at a width of five.
Such a network is large only by its slices, or by what it is attached to. So the steps of the plan
up to 4,096 elements are also run twice at acceptance, unsliced. On the standard networks errors
grow at most 24 times there. It does ask for needless second runs: on 20 of 37 narrow strips with
Gaussian gauges.

| `execute_checks_perf`, on a busy machine | probe | rehearsal |
|---|---|---|
| `strip` | 47 ms | 36 ms |
| `deep` | 32 ms | 11 ms |
| `compact`, `slices` | 4 ms | 2 ms |
| `fat` | 12 ms | 3 ms |
| the night's dearest, `lattice-10` | 261 ms | 85 ms |

That is on one core of the accepting node. Its share of a whole job's time was not measured.

## One sample is often too small

With leaves moved by 2^-51, the complex step was 1.7 times the error at the median. Of 300 trials
it fell short in 107, and by a factor of ten in 10. With 2^-49, for the second run too, the median is
7.0 and the counts are 25 and 4. That bought most of the new false alarms above, and we would rather
have those.

## Why a second run does not overrule the running estimate

It would remove the alarms about Gaussian gauges. Five complex ones on a 4,000-tensor PEPS had errors
of 9e-12 to 2.6e-10, differences between runs (at 2^-51) of 1.6e-11 to 4.1e-10, and running estimates
of 4e-10 to 5e-9. But when one real sum cancels, both runs can round to the same number. In 200 such
sums the difference was under a tenth of the error 14 times, and the running estimate was never under
the error. A silent wrong answer is worse than an alarm at a tenth of the tolerance, so the estimate
stays the larger of the two. Keeping the worst single step apart in `Magnitude` would allow both.

## What this left open

**A wide complex network in a subdominant global sector was missed: 22 of 22.** The limit for an
unasked second run cannot rise far, since `compact` is only 1.2e11 flops.
[hidden-symmetry.md](hidden-symmetry.md) takes it up. The counts of second runs above are from before.
