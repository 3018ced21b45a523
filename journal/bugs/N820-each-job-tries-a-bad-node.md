# N820. Each new job tried a half-dead node again

Found by a tester.

## How it showed

While attacking the fix of [N755](N755-two-bad-leaders.md). In an idle cluster whose first node lost its large packets, every tiny job took 22 to 26 s. With two such nodes, one of them the ledger's leader, no job ended for 76 to 98 s. No answer was wrong.
By the logs, a voter that was removed for that fault was also added again as a learner, where it stayed for 60 s.

## Cause

Such a node keeps its lease, whose packets are small. Only a job remembered a coordinator that it had to depose, and an idle cluster offered every new job the same nodes in the same order.

## Fix

The allocator keeps a node as a shared suspect after its accusers have ended, if it was deposed as a coordinator, or has failed two jobs (`allocator/past_suspects.h`). One job's word is not enough, since that is mostly a passing fault.
So the node is lent only to a job that would otherwise wait, and does not coordinate even that. A failure counts for five minutes, or until the node restarts.

In the tester's case with two such nodes, 32 jobs then ended in 140 s, in place of one or two.

## Test

`Standstill.ShortJobsDoNotEachFindOutTheSameHalfDeadNodes`, `Allocate.ANewJobIsNotGivenTheCoordinatorThatFailedTheLast`, and the two tests after that.

## Cost

Up to two nodes that are well again stay idle for five minutes, unless a job needs them. No record has changed, so a new allocator must learn it all anew.

## What stays open

The first job still finds the nodes out one after the other, and so does one job every five minutes. That takes 40 s for two. If one of them also leads the ledger, the lead must move first, and the tester's first job took 67 s.
A shorter limit on a coordinator's silence would depose sound ones whenever the ledger is slow. `Standstill.TwoHalfDeadNodesLeaveAJobTheTimeForTheLedgersLeadToMove` is expected to fail.

Nothing was changed about the learner, and it has no test. It has no vote, is removed after 60 s, and then comes after all other candidates. In the run after the fix a sound node voted in its place 103 s after the fault.

## Since then

[The verdict](../decisions/one-verdict.md) outlasts an allocator, and a node that misses large echoes stays quarantined with no job trying it. The coordinator of a job that has never committed is replaced after 10 s, twice at most, and the test passes.
