# N1653. Gang after gang stalled on a member whose links were known to be dead

Found by checking [the rule against standing still](../../docs/scheduling.md#no-job-stands-still) in 3,000 simulated clusters, with seed 2745.

**Cause.** A job that has left two nodes for their links since it last saved leaves a third only after a second test. But a dead link stalls its gang before that, and the stall was put down to nobody. The next gang had the same members.

**Fix.** A gang that is broken for a stall blames the members whose links its last test found bad.

**Test.** `Simulation.AGangThatStallsOnAKnownBadLinkIsNotFormedWithItAgain`.

**Cost.** None. No further gang is broken.
