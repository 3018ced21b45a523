# N1480. After its deadline, a layout gave up on an order that fits

Found by a developer, while tracing [H5](H5-sectors-ignored-the-deadline.md).

## How it showed

The norm of a strip of width 11 fits eight nodes of 64 MiB. Laid out after the deadline, it was said to need 54.3 MiB of the 54 that a node can give.
So a planner that had been starved or paused for 52 s would slice or refuse a valid job. It was shown on the planner alone, not on a cluster.

## Cause

Since [N60](N60-planner-lists-every-group.md), a late layout tried only one size of block if the widest tensor outweighed the gang, taking that for proof that nothing fits.
But a tensor in the middle of a phase exists only one block at a time, so it may be many times the gang's memory.

## Fix

It gives up only if its programs so far also need over six times a node's memory. Smaller blocks save at most a few quarters of it.

## Test

`LayOut.AnOrderThatIsWiderThanItsGangAndFitsStillDoesAfterTheDeadline`.

## Cost

A late layout that misses by less takes its full time, which is up to 3 s for the environments of 4,000 tensors.
