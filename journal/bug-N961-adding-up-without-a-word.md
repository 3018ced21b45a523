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

None. The adding is no faster.
