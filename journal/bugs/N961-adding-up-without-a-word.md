# N961. A job that was adding up its sums showed no reason, and began again after a failure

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

## It was not saved either

The independent check later saw the same status for 110 s on saturated processors, with logs that confirm the cause.
There the adding began three times, since its node was killed, and then had to make way for another job after 32 s. With [one priority](../decisions/one-priority.md) such a job has no time left, and so is stopped only for one that is resuming (`Allocate.AJobThatIsLongAtAddingUpItsSumsIsNotStoppedForANewOne`).

The node that adds up now saves each run's running total, at the checkpoint interval or else every 10 s. Its successor goes on from there, and gets the same bits.

That cure had first been rejected, for two reasons:

| objection | answer |
|---|---|
| Repair, the collector and backups would have to know a new kind of file. | The sums stay, so a total is only a shortcut, and none of them needs to. It names the fingerprints of its sums, and is passed over if it is stale, damaged or out of reach. |
| Totals could take the result's room. | Each removes its predecessor, and is saved only where four would fit. If the adding fails twice for a reason of its node's, they are removed for good. |

Keeping the total on the adder's own disk was not built, since that disk is what a failure takes away.

A save moves the total four times, so it is made only once it stands for four times its size in sums. A job with fewer than four sums in a run, or whose sums are disjoint parts of the result, reads them again, which costs about as much as restoring a total would.
Comparing the runs and storing the result also begin again. Those take a few passes over each run's result, however many sums there were.

## Tests

`CutShortAssembly.*`, in place of the expected failure, and `tests/test_adding_up.py`.

## Cost

Nothing for adding that ends within one interval. Longer adding moves at most twice as many bytes. Each run's total takes three copies until the job ends.
