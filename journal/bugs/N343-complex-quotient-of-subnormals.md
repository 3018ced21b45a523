# N343. A complex quotient of two subnormal entries was far outside its estimate

Found by a reviewer of earlier fixes, who had not written them.

## How it showed

In 57 of 20,000 random divisions of tensors that span all the doubles, against long double. One was off by 1e-6, with an estimate of 6e-16.

## Cause

A complex division first multiplies the dividend's parts by a ratio. If they are subnormal, that rounds them coarsely, and a divisor that is as small brings the loss to the front.

## Fix

The least double is added to the dividend's error, where the quotient is complex and the dividend is not zero. None of those divisions is now outside its estimate.

## Test

`test_a_complex_quotient_of_subnormal_entries_is_within_its_estimate`, which failed before.

## Cost

One more pass over the entries in a division.
