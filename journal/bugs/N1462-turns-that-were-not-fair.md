# N1462. A user could be left without a share

One way was read in the code by an independent test of stalls, and the simulator's check of turns found the other.

**Cause.** A job that was paused for want of live nodes still used up its user's turn, so all of another user's jobs went before that user's next.
And an older job that had preempted another stayed before it for good, even if it had been ahead only for the second in which a short job was there.

**Fix.** A job that the live nodes cannot hold, or whose input is missing, counts for nothing. An older preemptor keeps its lead no longer than a newer one.

**Tests.** `Sharing.AJobThatLacksLiveNodesDoesNotUseUpItsOwnersTurn`. The second way showed in one of 2,000 simulated clusters, and has no test of its own.

**Cost.** When the missing node returns, the order changes, and a job may be preempted.
