# N95. In a full cluster, a half-dead node is handed from job to job (open)

## How it showed

The simulator ran 150 full clusters of 8 to 14 nodes, with one or two lasting faults each, after the fixes of N91 to N94. In eight a struck job resumed only after 62 to 77 s; all had a half-dead node, and seven a second fault.
In one more, with two faults, a struck job waited 316 s, and in another it stayed paused. In both, the sound nodes could not hold the two struck jobs together.

## Cause

A node is the suspect only of the jobs that it has failed. So the job that makes way is lent it, is struck in its turn, and has others make way. A struck job can be lent another's suspect, and needs up to 20 s to find that out.
The job that is left with the node also takes its place back once the others have forgotten their suspicion, after five minutes.

## Fix

None yet. Suspicion would have to be shared between jobs, without letting one job's false suspicion stop others.

## Test

`FullCluster.AHalfDeadNodeIsStillHandedFromJobToJob` is expected to fail.

## Cost

Time, and the unsaved work of the jobs that are struck or stopped. Stopping the node ends it.
