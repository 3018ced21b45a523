# The parts of a coordinator

`Coordinator` had 106 methods and 43 fields, any of which any method could change. Seven detectors each walked all gangs, and each closed an inquiry in its own way. Steps and work were added up by one function called twice, with member pointers.

| part | owns |
|---|---|
| `GangMonitor` | every test of whether a member has failed, behind one question for each gang |
| `Stragglers` | paces, and whether to rebalance or duplicate |
| `SavedWork` | the checkpoint policy, absent holders, a backup's hold, and superseded shards |
| `Tally` | finished slices; it gives steps and work together, as the `Headway` that members report |

They advise, and only `Coordinator` forms gangs, ends them and commits. The simulator's seeds were not changed.
One fault showed: a broken gang's steps were recorded without those of the job's first plan.

The parts share the gangs and the loan in a plain struct, `CoordinatedJob`. Passing each what it needs would have given most methods four or five arguments.
Whole and fractional steps still coexist in `GangStatus` and `Manifest`, which are stored.

Nine tunables that repeated another were removed, and eleven durations are now derived, all with their values unchanged. Most of the rest are thresholds of the detectors, and fewer would need fewer detectors.
