# N52. Open: a right result raises `Inexact` if numbers that matter are close to underflow

## How it showed

In [the trials against integers](blind-spots.md), which aim at the end of the doubles' range on purpose. A sector that falls to 2^-1000 of the other and comes back is computed to the last digit, and raises an alarm.

## Cause

The fix of [W2](bug-W2-underflow-grows-back.md) adds noise of 2^-960 wherever a step of a check underflows. That swamps numbers below about 2^-930, though doubles hold them well down to about 2^-1034.

## Fix

None. The alarm is on the safe side, and has the value. A network without negative numbers is not affected, since it is enclosed.

## Test

`test_a_sector_that_stays_just_within_the_doubles_raises_nothing`, which is expected to fail.

## What was not taken

None of this was tried. The noise cannot be below 2^-980, which is what a dropped block may have held. To go further, each kind of loss needs noise of its own size, and that would be subnormal and slow in every
check that underflows. A further kind of run, made only before such an alarm, would avoid that cost. A sector that is really lost, but turns out to weigh less than 1e-12, would still raise.
