# N142. Dividing a result by a tensor that spans over 308 decades gave infinity or NaN

Found by a developer, while fixing or checking other bugs.

## How it showed

In 12,000 random operations on results, compared with long double. No estimate was too low, but 28 results had an entry that was not finite, and an estimate that was not infinite either.

## Cause

Operands are scaled so that their largest entry is near 1. An entry of the divisor could then be subnormal, and the quotient overflowed. A plain array also counted as exact, though that scaling had rounded such an entry.

## Fix

The divisor is raised by 2^64 first, and a scaling that loses digits adds that loss to the error. The same operations now give no such result.

## Test

`test_a_divisor_that_spans_the_doubles_gives_a_finite_quotient_within_its_estimate`, whose two cases both failed before.
Checked independently of the code: that found [N340](N340-quotient-loses-small-entries.md) and [N343](N343-complex-quotient-of-subnormals.md).

## Cost

One more pass over the entries in most operations on a result.
