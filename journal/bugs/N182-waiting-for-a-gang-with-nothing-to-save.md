# N182. A recall waited out its whole deadline for a gang that had nothing to save

Found by a tester, in the check of the promises.

## How it showed

In [the soaks](../measurements/promises-checked-again.md) of seeds 21001, 21003, 21007 and 31000, jobs stood still for 71 to 94 s. In the first three, the job's new gang was recalled within 3 s of being formed, was stopped 15 to 22 s later without having made a step, and its successor began the restore again.
In the fourth, a job that needed every node waited three times for 15 s, twice for a gang of another job that was still restoring.

## Cause

A recalled gang got the same time to save its work whether it had any or not. The rest of each stall was the host's load, of 700 to 1,400: restores of a few megabytes took 25 to 40 s, and sound nodes missed their reports.
The stall of 66 s in the independent check's seed 301 was of that kind alone: six gangs in a row lost a member that was alive.

## Fix

A gang that has computed nothing yet gets 1 s. Unless a struck job waits, it also gets the time that its job has lost to recalls, so that job still ends.

## Test

`FullCluster.AGangThatIsRecalledWhileItRestoresIsNotWaitedFor`, which fails without the fix, and `FullCluster.AJobThatIsAlwaysRecalledWhileItRestoresStillEnds`. The simulator's gangs can now take time to restore.

## Cost

A restore that was nearly over is thrown away. It would have been done again in any case, after one step. If a restore takes a hundred times its prediction, a stream of short jobs leaves that job about one operation for each turn, as it did before.
