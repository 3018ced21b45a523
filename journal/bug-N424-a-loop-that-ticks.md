# N424. An endless loop that keeps ticking can hold a job for hours (open)

## How it showed

It is what remains of [S14d](bug-S14d-spinning-thread.md). No such loop has been seen.

## Cause

A loop around a kernel ticks like healthy work, and one that is mostly in the operating system need not tick. Only the budget of a thousand times a block's predicted time finds those.
A gang leaves such a member after 45 s, but not if it is its first or only one.

## Fix

None. A budget near the predicted time would not do: subnormal numbers can make a sound block many times slower, and a job fails at its third spin.
A budget of ticks would tell the two apart, but every kernel would have to predict its count. That was not tried.

## Test

`HangDetection.AnEndlessLoopThatTicksIsNotYetFoundWithinAMinute` is expected to fail. `Standstill.AJobWhoseFirstMemberStandsStillUnnoticedSaysSo` shows the `reason`.

## Cost

None.
