# S6. In a full cluster, a struck job waited for another job's end

Found by the review of `6b9627d`, independently of the code.

## How it showed

Two jobs of four nodes filled a cluster of eight. After one kill the struck job stood still for 166 s, though seven nodes could hold it. In production that would be hours.

## Cause

A recovery stopped only the jobs that had started since the failure. Below 128 nodes there is no spare.

## Fix

A struck job first waits up to 15 s, less if its checkpoint is slow to read, since the node often returns or some job ends. Then the newest jobs make way for it, at a checkpoint, and say so.
A job that has made way is not owed a resume, so the two never take turns. It is the next to run.

## Test

`Allocate.InAFullClusterTheNewestJobMakesWayForAStruckOneAndTheyTakeNoTurns`, and the second half of `Sharing.AFailureDoesNotHandAJobsNodesToOneThatWasStruckBefore`. On real processes the struck job resumed after 17 s.

That test and `Allocate.JobsThatPassedAStruckOneMakeWayAsSoonAsThatGivesItRoom` had set their scenes by leaving a struck job waiting for 16 to 35 s beside an older one, which is this bug.
They now set them within the 15 s, and assert what they did before.

## Cost

Another job waits in the struck one's place, until a node returns or a job ends: see [S12](S12-made-way-and-waits.md).

Checked independently of the code: by reading, both changed tests assert what they did before, in scenes that still need the rule that they are about. Simulated full clusters with mixed caps, uneven disks and two faults showed [N91](N91-large-disk-is-not-taken-back.md) and [N92](N92-two-struck-jobs.md).
