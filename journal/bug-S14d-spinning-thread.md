# S14d. A looping thread could hold a job for hours on a large node (partly fixed)

## How it showed

The documents admitted it. In the simulator, a member that reports but never computes held its job for as long as it was watched.

## Cause

Only its own node noticed, by a budget of a thousand times the predicted processor time. For a node of 256 GB that is up to nine hours.

## Fix

If all other members have waited 45 s for one that has begun to compute and waits for nobody, it is excluded. The limit doubles each time, in case a block really takes that long.

That does not cover rank 0, or a gang of one. Rank 0 also stores sums while the others wait, and a gang of one reports nothing within a batch of slices. The coordinator cannot tell either from a loop, and a wrong guess would throw the same work away again and again.
Such a job says after 45 s that it shows no progress.

## Test

`Standstill.AMemberThatSpinsUnnoticedByItsNodeIsLeft`. `Standstill.AFirstMemberThatSpinsUnnoticedByItsNodeIsNotYetLeft` is expected to fail. Both are in the simulator only.

## Cost

A job in which one member really works alone for minutes is moved a few times, until the limit has grown.

The limit was first 30 s. That is less than the budget of a block of `strip`, about 41 s of processor time, so this rule came before the node's own finding, and `test_a_member_whose_compute_thread_spins_is_left_out_and_withdraws` failed in most runs.
Only a node's own finding counts towards failing a job that spins everywhere, so the limit was raised, and the test is unchanged. It leaves a large node 15 s of the minute for its restore.
A limit of 50 s was tried, and missed the minute in the simulator. So the margin is small: that test can still fail if the spinning thread gets under nine tenths of a processor.
