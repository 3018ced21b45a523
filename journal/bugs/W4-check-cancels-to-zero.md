# W4. The check passed one wrong result in five, when its own sum cancelled to exactly zero

Found by the review of `6b9627d`, independently of the code.

## How it showed

A qubit is rotated and rotated back, and what is left is selected or amplified. About a fifth of such results were wrong with no alarm, where the promise is one in 1,000.

## Cause

The difference of two rounded numbers is a whole number of last places, and often none. The check then showed no noise, and its distance was still divided by 2^29.

## Fix

A check adds a random fraction of the last place of the *terms* to every sum that ends in a plain addition: in the direct pass, between panels and slices, between the real products of a complex one,
in sums without a second factor, and everywhere on a processor without fused multiply-adds. A fused multiply-add keeps the low digits of its product, and needs none.
The random numbers depend only on the place in the job. A run in single precision that is off by more than 1/64 of the result lets nothing pass.

## Test

`test_what_is_left_of_a_small_cancellation_is_right_or_raises`, which failed before; `Dither.ACheckSeldomCancelsToExactlyZero`, for each kernel and instruction set; `Verdict.SinglePrecisionThatSawOnlyNoiseLetsNothingPass`. The 900 networks that first showed it now have no miss.

## Cost

A zero that passes by `atol` takes three runs, where it took two. Without fused multiply-adds, checks use a slower kernel.

Checked independently of the code: [trials against integers](../decisions/blind-spots.md) found no miss.

Checked independently of the code: 834 jobs in which a sum of two terms cancels to its last bit in an environment, in random orders and a fifth of them sliced. No estimate was too low.
