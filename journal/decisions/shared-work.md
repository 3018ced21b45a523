# How many gangs repeat what the slices share

## The problem

Every gang of a run computes the invariant steps before its first slice. The density matrix of two central sites is sliced over an open index, and its slices share nearly all the work.
Planned on a busy cluster and run on an idle one, it got a gang for each range, and its two runs took 3.8 times the flops of one.

## Options

| design | outcome |
|---|---|
| The planner makes one range if the slices take less time than the invariant steps. | 2.0 times the flops of one run. But all slices' sums are then committed at once, the rule has a cliff, and a run can take twice as long as it need. |
| Further gangs read the first one's checkpoint of the invariant steps. | They do, if it is there when they start. Waiting for it would leave their nodes idle. |
| **The shape limits the gangs of a run, and the coordinator asks for no more nodes.** | Chosen: 2.0 times the flops of one run, too. The ranges stay as they are, and other jobs get the nodes. |

If the invariant steps are a share I of a run, g gangs take I + (1 - I) / g. The limit is the least g that brings this within 15% of I.
So a run that shares 90% gets one gang, one that shares half gets seven, and one that shares 1% gets 660. A job that sets `min_slices` has no limit.

`SharedWork.EachRunHasAsManyGangs…` checks the limit in the simulator, with faults, over 200 seeds.
