# N702. A folder that could not be listed was taken to be empty

Found by a tester.

## How it showed

By reading, and then in tests. A bad disk or a want of descriptors is enough.

- A node said that it lacked its shards, and so was safe to stop. A restore took the same answer for a loss.
- After `harrow recover`, the collector noted that it had no forgotten jobs, and later removed their files.
- It tried to remove a job's folder with a result that the ledger had lost.

## Cause

`entries_of` dropped every error.

## Fix

Only a missing folder is empty. Any other error is thrown, so a holder counts as silent, and the collector leaves that job alone and goes on with the others. Sizes are still estimated from what can be read.

## Test

`CareOfCheckpoints.ShardsThatANodeCannotListStillHoldUpItsDrain`, `AfterARecovery.AStoreThatCannotBeListedIsNotTakenToHaveNoForgottenJobs` and `AJobsFolderThatCannotBeListedIsKeptAndHoldsUpNoOther`.

## Cost

A live node that can never list `shards/` is not called safe to stop until it has been stopped. Its drain says so.
