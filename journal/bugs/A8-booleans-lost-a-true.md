# A8. `einsum` of booleans gave False for True

Found by an independent test of `einsum`, with walks of 200 steps on a graph.

## Cause

A count of 0 was taken for False, though its error was relative to the largest count. One of 1 had underflowed beside 2^1200.

## Fix

An entry is False only if its own absolute error is far below 1. Those in doubt are counted again, with a mask that hides the known ones. If underflow still hides one, the call raises `Inexact`.

## Test

`test_a_true_is_not_lost_beside_far_larger_counts`.

## Cost

A further job, only if some count is above about 1e12 and another is 0.
