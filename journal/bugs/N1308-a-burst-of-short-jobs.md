# N1308. Short jobs that waited together each stopped the long job anew

Found by an independent test of scheduling. Ten wide jobs of a second or two took over 80 s, since a long one was restored and saved between any two.

## Cause

Only the one job that had preempted it stood before the victim.

## Fix

So does every job that was there when the victim stopped, has a tenth as long left, and can end within the victim's 30 s of patience. In return, a job that has paused is safe for as long as it paused, up to 30 s.

Letting later arrivals in too left a wide job 40 s of 300 in a stream of short ones, and kept another waiting for 61 s. Without the return it got 135 s, where its test asks for 150.

## Test

`Standstill.ShortJobsThatWaitTogetherStopALongOneOnce`.

## Cost

A short job that comes just after such a pause can wait up to 30 s.
