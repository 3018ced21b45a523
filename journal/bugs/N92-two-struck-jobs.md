# N92. Of two struck jobs, one waited for the other to resume, or was stopped for it

Found by a developer, while fixing or checking other bugs.

## How it showed

In simulated full clusters with two faults at once, a struck job was lent nodes and had to make way for the other struck job two seconds later. It never resumed, though sound jobs could have made way.
Reading also showed that no room was made for a second struck job until the first had its nodes, which can take a recall's whole 15 s.

## Cause

Preemption served only the first struck job. It took a job that had just been lent nodes for one that had taken them from the other.

## Fix

Room is made for up to eight struck jobs at once. A job that has not yet got going since a failure is the last to make way. A new coordinator of a job that has begun marks it as such, since the old one may have died without a word.

## Test

`Allocate.RoomIsMadeForTwoStruckJobsAtOnce` and `Allocate.AJobThatIsItselfRecoveringIsTheLastToMakeWay`, which fail without the fix.

## Cost

An older job can be stopped in place of a newer one that is recovering. Where two struck jobs cannot both fit, one still waits.

## What failed

The new coordinator's mark at first hid the 20 s that its silent predecessor had cost, and `Standstill.InAFullClusterAJobLeavesAHalfDeadNodeInTime` failed. The earliest time now counts.

Checked independently of the code: 2,000 simulated full clusters with one or two lasting faults. What they showed is in [N95](N95-half-dead-node-handed-round.md) and [N183](N183-slow-ways-off-a-half-dead-node.md).
