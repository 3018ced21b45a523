# N833. One user could hold all the permits of a large cluster

Found by a tester.

## How it showed

On 64 nodes, one user's refused submissions made others wait up to 31 s to connect, submit or fetch a result.

## Cause

The 16 permits went to whoever came first, and that of a refused request lapses only after 2 s.

## Fix

A user gets another permit only while more are free than that user holds. The upper half of a permit's number stands for the user, so no message changes.

## Test

`Permits.AGreedyUserLeavesSomeForOthers`

## Cost

One user begins at most 8 submissions at once, not 16. Five who conspire can still take all, as four can in [C4](C4-lock-out.md).
