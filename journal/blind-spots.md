# Trials against integers

`bench.accuracy` has nine families for errors that a second run could share. They were written from the descriptions of W2, W4, W11 and W12, without sight of the fixes.
They are real and complex, take tolerances from 1e-5 to 1e-12, and are judged in Python's integers. Half of the trials of underflow are within 150 bits of where doubles end.

| families | trials | `bounded` | errors above the tolerance that were missed | estimates too low | alarms among errors below 1e-12 |
|---|---|---|---|---|---|
| underflow (W2, W11), five families | 973 | 98 | 0 of 225 | 0 | 74 of 733 (10.1%) |
| remainders of small sums (W4), three | 591 | 0 | 0 of 151 | 0 | 7 of 309 (2.3%) |
| absorbed terms (W12) | 188 | 37 | 0 of 1 | 0 | 2 of 185 (1.1%) |
| the older families | 975 | 26 | 0 of 203 | 0 | 2 of 533 (0.4%) |
| all | 2,727 | 161 | 0 of 580 | 0 | 85 of 1,760 (4.8%) |

The seed was 0. These are a random part of 336 trials of each new family and 44 of each older one: the machine was overloaded, and the run was ended for lack of time.
The first 1,185 ran before the fix of [N51](bug-N51-hidden-bias-of-short-sums.md), and the others after it. Nearly all of the later ones left out the ways that need a cluster, and of the older families the widened, wide and split trials.
112 trials of the new families were distributed, and 413 were sliced.

**The limit of 1% for false alarms is not met,** so a whole run of `bench.accuracy` is to be expected to fail on that count. Most of them are [N52](bug-N52-alarms-near-underflow.md).
The count also has alarms at a tolerance of 1e-12, where an error just below that is rightly in doubt.

Five of the smaller families were also run in two other ways, with no estimate too low among the results that passed:

- 400 jobs, nearly all with environments. 1,348 values and environments passed, and each was compared with its own exact value.
- 600 jobs on kernels without fused multiply-adds, by an engine that was linked to choose those.

None of the families found N51's worse cases. Those were made after reading the checks.
