# N240. A job of environments took 68 s to resume, on a node that was ten times too slow

Found by a tester, in the check of the promises.

## How it showed

In the soak's seed 21001 at 683cd58, *backward_sweep:throttle_then_fail* throttled a job's only member tenfold, and then killed its coordinator. A new gang was formed within 2 s, on the same slow node.
It took 67 s to compute again the snapshots that its checkpoint had left out. A sound node later did that in 6 s. The answer was right.

## Cause

A plan keeps that work to a predicted 22 s, at the cluster's rates. A member is found slow only beside its peers, and only once its gang has made a step. The coordinator did see that the gang was slow, but found no link to blame.

## Fix

A gang that has computed nothing after 20 s, or after its predicted restore if that is longer, gets a duplicate, once. Whichever of the two resumes first goes on alone.
Stopping the late gang instead would have had an overloaded host do every restore twice, in turn. A race blames nobody, and throws nothing away that was ahead.

A duplicate that took another's place never saved the work that slices share, since that duty stayed with the gang that had ended. It now has that duty too. This was found by reading, and has no test of its own.

## Test

`Uneven.AGangThatASlowMemberKeepsFromResumingIsOutrun`, with one member and with three, fails without the fix. `Uneven.AGangThatIsLateToResumeLosesNoTime...` is the other side.

`python -m tests.faults.slow_member` replaces the expected failure, which raced and took 90 s. It lets the new member compute for 2 ms in every 2 s. The job saved work again 34 s after the kill; the old engine had not after 180 s.

## Cost

A late gang's job asks for as many nodes again, which other jobs may have to give from their surplus, and its checkpoint is read twice.
There is no race if no nodes can be had, or if a gang of several has over 256 MiB each to read, since the second reader could then be what makes it late.
N560 to N562 closed holes in this.
