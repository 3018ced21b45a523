# S14d. A looping thread could hold a job for hours on a large node

Found by the review of `6b9627d`, independently of the code.

## How it showed

The documents admitted it. On nodes of 2 GiB, a gang's first member whose compute thread was sent into an endless loop held its job for the whole minute that it was watched.

## Cause

Only its own node noticed, by a budget of a thousand times the predicted processor time of a block. For a node of 256 GB that is up to nine hours.

## Fix

Every loop whose length grows with a tensor now *ticks*: the three kinds of pass, the matrix product, the sweeps that measure, scale, add, convert, copy or checksum a block, the reading of leaves,
and the loops over pieces and messages. No job calls BLAS. A thread that computes spins once it has run for 15 s outside the kernel with no tick, whatever the size of its node, and whatever its rank.
Time in the kernel is left out, since one tile can meet thousands of page faults.

The old budget stays. It finds a loop that keeps ticking, or that is mostly in the kernel, but as late as before. A tick is not a beat, so that it cannot hide a hung disk either.

A gang also leaves a member other than its first once all the others have waited 45 s for it. The limit doubles each time, in case a block really takes that long.

## Test

`tests/test_spinning.py`, which fails without the ticks; `HangDetection.WorkThatStopsTickingSpinsHoweverLargeItsAllowance`; `Ticks`, for the kernels; `Standstill.AMemberThatSpinsUnnoticedByItsNodeIsLeft`.

A build that looked every 50 ms found no stretch of over 0.1 s without a tick in six jobs, on members of up to 5 GiB: a phase, environments, a distributed product, a strip, a large result and a large leaf.

## Cost

A tick is one addition in memory: a strip took 1.49 s of one core, against 1.48 s before. A new loop over a tensor must tick, or else a large enough block is taken for a spin.
A job in which one member really works alone for minutes is moved a few times, until the gang's limit has grown.

## What failed

The gang's rule alone. It cannot cover rank 0, which also stores sums while the others wait, nor a gang of one. And it raced with the node's own finding, which alone counts towards failing a job that spins everywhere:
that took 41 s of processor time on nodes of 64 MiB, so a limit of 30 s came first, and one of 50 s missed the minute. The node now needs about 17 s.
