# N961. A job that was adding up its sums showed no gang and no reason

Found by a tester.

## How it showed

On saturated processors, a job at its end was `running` for 74 s with neither a gang nor a `reason`. Its answer was right.

## Cause

One node adds up the sums and stores the result. It has no steps, so it is not listed as a gang, and was left out of the rule that mentions a gang without progress.
That run's logs were not kept, so it is not proven that this is what the job was doing. But a coordinator whose adding takes 74 s showed just that status.

## Fix

After 5 s the `reason` says that the sums are being added up and stored, and by which node.

## Test

`Coordinator.AJobThatIsLongAtAddingUpItsSumsSaysSo`.

## Cost

None. The adding is no faster, and is not saved. The independent check later saw the same status for 110 s on saturated processors, with logs that confirm the cause.
There the adding began three times, since its node was killed, and then had to make way for another job after 32 s. With [one priority](../decisions/one-priority.md) such a job has no time left, and so is stopped only for one that is resuming (`Allocate.AJobThatIsLongAtAddingUpItsSumsIsNotStoppedForANewOne`).

## What stays open

After a kill the adding still begins again. No computed sum is lost by that. `GangWork.AnAssemblyThatWasCutShortDoesNotYetGoOnWhereItWas` is expected to fail.

Two cures were worked through, and neither was built:

| | why not |
|---|---|
| Commit a partial total now and then. | It is as large as the result, and each run needs one. A job's sums are fitted to the disks without those, so they could take the result's room. Repair, the collector and backups would each have to know the new kind of file. |
| Keep the partial total on the adder's own disk. | That disk is what a failure takes away. |
