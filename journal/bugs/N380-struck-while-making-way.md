# N380. A job that was struck as it made way, or just after a long pause, was not owed its minute

Found by a reviewer of earlier fixes, who had not written them.

## How it showed

The search of [N95](N95-half-dead-node-handed-round.md) excused every job that had been told to make way before its failure showed. Without that excuse, 7 of 500 seeds failed.
In most, a fault broke the job's gang while it still ran, and the job then waited for another's end. The second case was suspected from the code, and a test showed it.

## Cause

1. A job counted as having made way from the moment of its recall, though it may run for 15 s more.
2. A job whose tries have failed for a minute is no longer in haste. A pause for want of live nodes counted towards that minute. So a job that was struck again as it restored had to wait for others' whole stints.

## Fix

1. A failure that shows while its recalled nodes are still out ends the yield: `end_yield_at_a_failure`.
2. The minute does not run while the live nodes are too few.

## Test

`FullCluster.AJobThatIsStruckWhileItMakesWayIsOwedAResumeToo` and `Allocate.AJobThatIsStruckAsItRestoresAfterALongPauseIsInHaste`. Each fails without its fix.

The search is stricter now. Each struck job has 60 s from the last fault on its own nodes, not from the last fault anywhere. Where the struck jobs cannot all fit, one must go on.
It still excuses a job that had made way, and whose failure never showed before it had stopped, as when its only node was also its coordinator. That job was to wait in any case.

## Cost

An older job may have to make way in place of the struck one.
