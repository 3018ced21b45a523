# N340. Dividing a result by any number turned its smallest entries to zero

Found by a reviewer of earlier fixes, who had not written them.

## How it showed

Weights of 1, 1.2e-295 and 1.2e-305, each right to its last digit, were divided by their sum. The second kept ten digits, and the third became 0, with a logarithm of minus infinity.
The estimate held, since it is relative to the largest entry.

## Cause

The fix of [N142](N142-quotient-of-a-wide-divisor.md) raised every divisor by 2^64, and so made every quotient that much smaller before it was scaled back.

## Fix

A divisor is raised only if its least entry is below 2^-1010, and only that far.

## Test

`test_an_ordinary_divisor_keeps_all_digits_of_the_smallest_entries`, whose three cases failed before. N142's test still passes.

## Cost

One more pass over the divisor.
