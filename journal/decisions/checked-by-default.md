# Every result is checked by default

## The problem

The amplitude <0|U|0> of a weakly coupled quench on 4 × 5 qubits came back wrong by 3e-7, with an
estimate of 2e-14. Until then a large complex job ran once, unless one of three cheap tests found it
suspect: a mean-field probe, a rehearsal of the narrow steps, and a search for hidden symmetries
([thinly spread loss](thinly-spread-loss.md), [hidden symmetry](hidden-symmetry.md)). Each had been built against the
last counterexample, and the next one went past them all. They were deleted, with the complex step
for real networks; commit fe8854a has them, in `src/execute/checks/`.

A second run saw the quench, but it was one sample with no margin. It missed 12 of 112 wrong
quenches, by up to 20 times.

## Why the test is sequential

A second result is the exact value plus random noise, so its distance from the answer is below 1/m
of the answer's error about once in 2m times, if the result is real. No single margin m serves. With
m = 10, one in twenty of the errors just above the tolerance passes. With m = 1,000, every result
whose error is above 1e-13 raises an alarm.

With n samples the chance is at most 0.5 / m^n, whatever the size of the error and of the noise: it
is the volume of a ball times the Gaussian's density, at its worst. So the margins are 1,024, 64, 16,
8, 5, 4, 3.2 and 2.7, and a job stops as soon as it passes, or could not pass even if all the remaining runs
agreed with it exactly. A sound job pays for one check, and only a job whose error is between about
1e-13 and 1e-10 pays for more. The decision is made on the whole job's sums, since slices may cancel.

The distances are taken from the answer, and not among the checks. Equal gates in a Trotter circuit
round alike, so that the answer's errors add up in proportion to their number, while those of the
checks add as a square root. The spread of the checks would miss that. Their distance from the answer
contains it.

## How a check differs from the answer

- **A large perturbation, scaled back,** measures only how the value depends on the leaves. In the quench the
  result is a product of twenty small overlaps. Moving one leaf changes one factor, but rounding the
  state vector is an error in all twenty at once. So the check must draw the roundings themselves again. (Reasoned.)
- **Moving each entry by some units in the last place,** as before, leaves both results on one grid of
  doubles. After a final cancellation they are then exactly equal one time in ten to thirty, and no margin helps. (Reasoned.)
- **A random factor between 1 and 2 on each leaf,** divided out in long double, puts the check on another
  grid. This was chosen, with a small move of each entry besides, so that terms which cancelled to exactly zero no longer do.

The running estimate no longer overrules the measurements, since it was up to 6,000 times too high for
badly gauged networks. It keeps a job in doubt until six checks agree.

## The bound

Without negative numbers, n roundings change a result by at most n × 2^-53, so one run is enough.
The proof fails if anything underflows, and the running bound on what underflow has taken grows
exponentially in a frustrated lattice: it raised `Inexact` for a spin glass whose error was 3e-14. Now
any underflow calls for two more runs, with the processor rounding upward and downward. Every
operation is monotonic, so these enclose the exact value. One upward run would not do, because rounding to the
nearest can round an underflow up as well.

## What the trials showed

`python -m bench.accuracy` makes 3,432 trials in 78 families, which were written independently of the checks.

| design | errors above 1e-10 missed | alarms among errors below 1e-12 |
|---|---|---|
| entries moved by 2^-51, six checks, enclosure only without negative numbers (commit 488844e) | 0 of 677 | 36 of 1,938 |
| entries moved by 2^-52, eight checks, enclosure for any network (commit a333199) | 0 of 676 | 7 of 1,934 |
| **the same, after a first check in single precision** | 0 of 667 | 10 of 1,943 |
| the same with other networks (`--seed 1`), at commit 957fcac | 0 of 703 | 10 of 1,944 |

The first design had too many false alarms, of two kinds.

- Twelve were cold spin glasses, and eleven of those had a few negative numbers: a correlation has a sign on two
  spins. We had thought of the enclosure as a part of the proof, and so not for them. But the gap between the
  upward and the downward run of the leaves' *moduli* covers what the signed network can have lost, and is narrow when few signs
  cancel. A job now chooses each further run by what is in doubt, and so the runs that it makes leave gaps in the plan's list.
- The others depend far more on their leaves than on the later roundings, as a rare measurement outcome does. Moving the
  leaves then overstates the error. Half the move, and two more checks, left six of 24. The move cannot be dropped:
  a + b - a, with b below the last digit of a, would then be exactly zero in every run.

With the second design, of 2,992 results with errors between 1e-15 and 1e-2, one had an estimate below its error (0.64 of it, at 6e-15). The next
lowest was 2.8 times the error.

A family's errors span ten decades, so its median needs many trials. With 220 in each family, 17,160 in all, the first design missed none of 3,376
errors above 1e-10. The worst ratio of a family's median error to numpy's on the same path was 1.77, and the worst median of the ratio, trial by trial, was 1.38.

## The first check in single precision

A run in single precision has roundings 2^29 times as large, so its distance from the answer, times 2^-29,
is a sample of the answer's error, at half the arithmetic and half the bytes. It can only let a job pass.
On any doubt it is forgotten, and the runs in doubles decide, so it adds no false alarm. Three things needed care.

- **It does not contain the answer's own error,** which is far below its noise. So it must imitate the errors that
  add up in step. Its leaves are rounded to 26 bits before they are perturbed, which changes equal gates alike.
  We first took single precision's own 24 (commit 957fcac). Of seven circuits of 3,000 to 4,000 gates, one then needed a third run and three
  more had estimates of 7e-11 or 8e-11. With 26 the largest is 4e-11. The price is that the margin for such errors is about 500, not 1,024.
- **It drops terms that doubles keep.** Take a term that is 1e-60 of its tensor, has lost most of its digits, and is
  later scaled up to a millionth of the result. Single precision drops it, so the two runs differ by a millionth, which
  is just what a sound job shows. So what its own watch says of underflow is added to the error in full, not times 2^-29.
- **It is faster than the answer's run,** which may be going on beside it. The coordinator would have taken the
  run in doubles to lag, and duplicated it. Paces and work are now weighed by the kind of run.

## What it costs

**The default makes `night` 2.04 times as long as `verify=False` does, and `night --plain` 1.45 times.** Against fe8854a, which checked almost nothing, the first now runs at 0.63 of its speed,
and the second at 1.17 ([every run](../measurements/checked-night.md)). [Later](../measurements/night-timed-again.md) the first rose to 0.79.

A check in single precision sends half the bytes of the answer's run, and one in doubles as many. A network
without negative numbers needs none. The mean number of runs in the trials of `--seed 1`, by true error:

| error | 1e-14 to 1e-13 | to 1e-12 | to 1e-11 | to 1e-10 | above |
|---|---|---|---|---|---|
| runs | 2.7 | 4.2 | 6.1 | 5.0 | 3.0 |

So a job that loses three to five digits is dear, and a wider `tolerance` makes it cheap again. We feared that sound
jobs would often be too, since the watch on underflow assumes the worst and single precision has little range. They were not:

| networks | results that needed a third run |
|---|---|
| the night's kinds of job, narrowed but of 4,000 tensors: disguised, plain and real (commit 957fcac) | 0 of 76 |
| quimb's random PEPS and MPS, a J1-J2 state with bonds of 2, 3 and 4, and seven circuits (Trotter, QAOA, Clifford+T, fSim and others) | 0 of 13 |
| trials with errors below 1e-14, other than cold spin glasses | 34 of 905 |

Cold spin glasses do underflow, and take three runs, or five if they have signs. Compact circuits in a rotated
basis pay most: they can no longer be split, unless the job is unchecked.

## What every run has in common

A leaf's traces are taken before it is perturbed, so a check repeats them. They were compensated sums
in long double, good for 38 digits of cancellation: 1 + 1e-25 + 1e-50 - 1 - 1e-25 came out as an exact-looking
zero. Perturbing the terms first would have turned every zero trace into an alarm. The sums are now exact instead.

No further run can see what a rounded split has dropped, so a checked job split only exactly, until [runs were found that can](checked-splits.md). For the
same reason `harrow.amplitude` builds its network from the gates' matrices: quimb's own state has
them split by singular values, and its simplification multiplied them together.
