# N1840. A leaving node still held a checkpoint's shard when its grace ended (open)

Found by the soak, with seed 184001, in *rolling_upgrade*. Seven nodes shared three cores, at a host's load of 39.

## How it showed

The first node to get SIGTERM exited with 3 after 25 s, and logged `shards of checkpoints on it: 1`. It had handed over everything else. The other six exited with 0, after 11 to 22 s.
That was the only violation in 26 faults and 315 jobs, so no job, result or answer was lost.

## Cause

Not found. The other nodes' times suggest that repair was only too slow on these cores, but a shard that repair passes over has not been ruled out. No fix has been tried.

## Test

Only the soak's `nodes_stop_cleanly`. It was seen once.

**Leads.** One job's checkpoint was repaired three times, last at a newer step and after the grace, so a gang may go on placing shards on a leaving node. Also, `JobFiles::keep` looks for leaving holders once, before the commit. Whether a drain that begins in between can end without that file has not been tried.
