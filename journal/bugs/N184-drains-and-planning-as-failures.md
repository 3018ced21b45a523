# N184. Planning could starve a job, and a drain could cost a third job its work

Found by a developer, while fixing or checking other bugs.

## How it showed

Four suspicions came from reading the code. A test showed each.

## Cause

1. Each submission that needed a node's memory stopped its job at once, however lately that job had restored. Only each user had to rest in between, for as little as 3 s.
2. Idle nodes with full disks counted as able to plan. So a busy node turned a large submission away, and did not ask to be recalled.
3. A job that a drain or a submission had stopped counted as struck. Others had 15 s to make way for it, and lost what they could not save.
4. Whether a job's tries had failed for a minute was judged by the allocator's clock against the coordinator's. If that was a minute behind, a struck job was never in haste.

## Fix

1. A job that has given up a node for planning gives up no other until it has run for twice as long as saving and restoring should take.
2. They do not count.
3. Others still make way for such a job, after their usual stint, and with no deadline.
4. The allocator notes by its own clock when it first saw the job held up.

## Test

In that order: `Allocate.SubmissionAfterSubmission...`, `NodeRecall.AnIdleNodeWhoseDiskIsFull...`, `FullCluster.NoWorkIsThrownAwayForAJobThatADrainHasStopped` and `Allocate.AStruckJobIsInHasteWhatever...`.
`Allocate.AJobMakesWayWhileOneOfItsNodesIsWantedForPlanning` asked for five nodes in no time at all, and now lets 2 s pass before each.

## Cost

A second large submission can wait up to three minutes for a node of the largest jobs. A job that a drain has stopped can wait for another's next checkpoint, however far off that is. `Loan` has new fields.

Checked independently of the code: the changed test asserts all that it did, and its 2 s are just the rest that this fix gives a job with nothing to restore. A submission waits 400 s for its node, which covers the three minutes.
