# N1223. A job's number of steps could overflow

Found by reading the code.

## Cause

2^48 slices of 2^16 steps do not fit 64 bits. `steps_total` then wrapped, and so did the share of the work that the coordinator took to be done.

## Fix

`JobShape::steps()` stops at 2^62.

## Test and cost

`MoreSlicesNeverMakeFewerSteps`. It costs nothing.
