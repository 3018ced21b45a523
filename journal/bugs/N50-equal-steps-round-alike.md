# N50. Hundreds of equal steps were rounded alike, and one estimate in thirty was too low

Found by a developer, while fixing or checking other bugs.

## How it showed

While attacking the fix of [W12](W12-absorbed-terms.md). In 40 products of about 500 equal sums of 400 equal terms, two estimates were below the error. In 40 of short sums with tiny terms, followed by a cancellation
of 300, one result was off by more than the tolerance with no alarm.

## Cause

The answer's errors add up in proportion to the number of steps. Those of the check in single precision have random signs, and add up to the square root. Its leaves imitate that for one rounding in each step, but not for a whole sum's.

## Fix

An estimate from single precision has a further part: the plain additions of the plan's steps, times the cancellation that the running estimate has seen. If that leaves a doubt, a check in doubles decides. It contains the answer's own error.

That was not enough where the cancellation shows in no single step. So the first check is in doubles if many leaves are lopsided: as many as the square root of their number, each with
at least three entries, and a ninth of them, below 2^-12 of its largest. [N51](N51-hidden-bias-of-short-sums.md) has since replaced both by a check in doubles for every network.

## Test

`test_what_many_short_sums_drop_is_covered_if_it_is_amplified` and `test_equal_long_sums_of_equal_terms_are_covered`, which both failed before.

## Cost

The estimates of standard networks are about two to five times what they were, up to 1.5e-11. They still take two runs, and are checked in single precision. A network of lopsided leaves pays for a check in doubles.
At first four such leaves were enough, but the real form of a plain PEPS norm has a few, and took 1.6 times as long.
Counting all the cancellation that the running estimate sees, and every repeat of a step in a backward sweep, gave the expectations of a random PEPS a third run. Now only what exceeds the usual factor of 16 counts.
