# N240. A job of environments took 68 s to resume, on a node that was ten times too slow (open)

## How it showed

In the soak's seed 21001 at 683cd58, *backward_sweep:throttle_then_fail* throttled a job's only member tenfold, and then killed its coordinator. A new gang was formed within 2 s, on the same slow node.
It took 67 s to compute again the snapshots that its checkpoint had left out. A sound node later did that in 6 s. The answer was right.

## Cause

A plan keeps that work to a predicted 22 s, at the cluster's rates. A member is found slow only beside its peers, so a gang's only member never is. The coordinator did see that the gang was slow, but found no link to blame.

## Fix

None. A gang that is far behind its predicted time to resume could be formed anew elsewhere. That was not tried: on an overloaded host every restore is that late, and each would then be done twice.

## Test

`tests/test_slow_members.py` is expected to fail. It did in one of two runs, since it depends on the host's speed. In trials with two members, the slow one was left within 35 s.

## Cost

The test takes up to 90 s.
