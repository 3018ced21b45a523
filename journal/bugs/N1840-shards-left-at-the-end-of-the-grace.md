# N1840. A leaving node still held a checkpoint's shard when its grace ended (partly open)

Found by the soak, with seed 184001, in *rolling_upgrade*. Seven nodes shared three cores, at a host's load of 39.

## How it showed

The first node to get SIGTERM exited with 3 after 25 s, and logged `shards of checkpoints on it: 1`. It had handed over everything else. The other six exited with 0, after 11 to 22 s.
That was the only violation in 26 faults and 315 jobs, so no job, result or answer was lost.

## Cause

Not found. The other nodes' times suggest that repair was only too slow on these cores, but a shard that repair passes over has not been ruled out. No fix has been tried.

## Test

Only the soak's `nodes_stop_cleanly`. It was seen once.

**Leads.** One job's checkpoint was repaired three times, last at a newer step and after the grace, so a gang may go on placing shards on a leaving node. Also, `JobFiles::keep` looks for leaving holders once, before the commit. Whether a drain that begins in between can end without that file has not been tried.

## What reading the code showed later

- A gang places no new shards on a leaving node, unless at most four nodes stay or the save began before the notice.
- A move that fails is tried again only after 10 s, and none is begun while the shard's gang is saving anew. Two such waits fill a grace of 25 s. That fits what was seen, but was not reproduced.
  The default grace now [lasts while shards move](Y4-blamed-during-a-notice.md), so the node would have waited.
- A result cannot be left behind. Its commit is fenced against every drain and notice (`commit_unless_drained`), and `AResultOnANodeThatWasDrainedSinceIsNotCommitted` tests that.
  A large partial sum has no such fence. A node that is drained within the fraction of a second before its commit takes one of its three copies along, which repair makes again.
