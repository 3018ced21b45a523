# N465. In a full cluster with half-dead nodes, one job's vain tries can keep another waiting (open)

Found by a tester, in the simulator only.

## How it showed

The search of [N95](bug-N95-half-dead-node-handed-round.md) was run for 1,500 seeds in place of 250, and four failed. They also fail before the fixes of N560 to N564.

## Cause

In seeds 771 and 966 two nodes are half dead, and a job of three nodes has made way. It tries again about every 20 s, on a gang that includes the half-dead node that has just failed it, and that gang breaks. A job of one node, which has also made way,
waits its turn behind it for minutes, though the sound nodes of that gang would hold it.

In seeds 463 and 550 there is one fault. About five minutes after it, when suspicions are forgotten, a waiting job is started on that node, and another job ends up making way. Whether that is wrong, or the check too strict, was not settled.

## Fix

None has been tried yet.

## Test

`Simulation.InAFewFullClustersJobsStillTakeTurns` is expected to fail for all four.

## Cost

None.
