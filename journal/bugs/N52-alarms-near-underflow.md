# N52. A right result raised `Inexact` if numbers that matter were close to underflow

Found by a developer, while fixing or checking other bugs.

## How it showed

In [the trials against integers](../decisions/blind-spots.md), which aim at the end of the doubles' range on purpose. A sector that falls to 2^-1000 of the other and comes back is computed to the last digit, and raised an alarm.
So did a tenth of the right results in those families.

## Cause

The fix of [W2](W2-underflow-grows-back.md) adds noise of 2^-960 wherever a step of a check underflows. That swamped numbers below about 2^-930, though doubles hold them well down to about 2^-1034.

## Fix

A check keeps each tensor's largest element at 2^200, and not at 1, which uses the upper half of the doubles' range. The same noise is then 2^-1160 of that element, far below anything that the answer can hold.
The check computes what the answer lost, and their distance is that loss. The two runs of an enclosure do the same, and so are tighter.

- Within a fused pass only the tile is at that level. An operand is raised too if it would underflow at 1.
- A block or a term of a sum was dropped whole if its scale was below 2^-1022, though it might be stored large. Scales are now two factors, so in every run a number loses no more than its own rounding.
- An enclosure's bound allows for an exact value below the answer, since it no longer has slack.
- An alarm names underflow also if the loss is only in the last digits.

## Test

`test_a_sector_that_stays_just_within_the_doubles_raises_nothing`, which was expected to fail, and `test_at_the_end_of_the_doubles_an_alarm_is_raised_just_if_digits_are_lost`, whose four cases failed before.
`Dither.ACheckKeepsAllDigitsOfTheLeastNumberThatTheAnswerCanHold` covers each kernel and instruction set. `Dither.ACheckPutsMoreNoiseWhereItUnderflowsThanItLoses` now uses numbers that underflow at the new level.
`Dither.NoPartIsDroppedWhileItsNumbersCanBeHeld` is for the scales. Each of the three fails with its part of the fix taken out, or with too little noise. In the trials, alarms among the sound results of those families fell from 123 of 1,290 to 0 of 1,291.
Checked independently of the code: over 3,000 random networks whose numbers span up to 1,900 bits, against long double, with slices, environments, gangs and the kernels without a fused multiply-add; 111 norms, 43 of them in real form; and the longest coherent sums and chains of the largest doubles. No estimate was too low, and no check overflowed.

## Cost

One more multiplication wherever a pass copies a number, which was not timed. No format changes. A part that is lost whole, and then grows by more than about 2^1120, still raises an alarm even if it turns out to weigh
nothing: no run has seen what it was.

## What was not taken

Smaller noise at the old level would be subnormal and slow. It would also need room above the loss, since losses can add up in step where noise adds up at random. (Reasoned.)
