# Trials against integers

`bench.accuracy` has nine families for errors that a second run could share. They were written from the descriptions of W2, W4, W11 and W12, without sight of the fixes.
They are real and complex, take tolerances from 1e-5 to 1e-12, and are judged in Python's integers. Half of the trials of underflow are within 150 bits of where doubles end.

| families | trials | `bounded` | errors above the tolerance that were missed | estimates too low | alarms among errors below 1e-12 |
|---|---|---|---|---|---|
| underflow (W2, W11), five families | 1,680 | 179 | 0 of 358 | 0 | 123 of 1,290 (9.5%) |
| remainders of small sums (W4), three | 1,008 | 0 | 0 of 262 | 0 | 13 of 524 (2.5%) |
| absorbed terms (W12) | 336 | 60 | 0 of 1 | 0 | 2 of 330 (0.6%) |
| the older families | 2,598 | 65 | 0 of 509 | 0 | 7 of 1,461 (0.5%) |
| all | 5,622 | 304 | 0 of 1130 | 0 | 145 of 3,605 (4.0%) |

The seed was 0, with 336 trials of each new family. Of the 3,696 older trials, those that are missing were left out for lack of time: most of the distributed, widened, wide and split ones.
The first 1,185 trials ran before the fix of [N51](bug-N51-hidden-bias-of-short-sums.md), and the others after it.
551 trials of the new families were distributed, and 823 were sliced.

**The limit of 1% for false alarms is not met,** so a whole run of `bench.accuracy` is to be expected to fail on that count. Most of them are [N52](bug-N52-alarms-near-underflow.md).
The count also has alarms at a tolerance of 1e-12, where an error just below that is rightly in doubt.

Five of the smaller families were also run in two other ways, with no estimate too low among the results that passed:

- 400 jobs, nearly all with environments. 1,348 values and environments passed, and each was compared with its own exact value.
- 600 jobs on kernels without fused multiply-adds, by an engine that was linked to choose those.

None of the families found N51's worse cases. Those were made after reading the checks.
