# N820. Each new job tries a half-dead node again (open)

Found by a tester.

## How it showed

While attacking the fix of [N755](bug-N755-two-bad-leaders.md). In an idle cluster whose first node lost its large packets, every tiny job took 22 to 26 s. With two such nodes, one of them the ledger's leader, no job ended for 76 to 98 s. No answer was wrong.
By the logs, a voter that was removed for that fault was also added again as a learner, where it stayed for 60 s.

## Cause

Such a node keeps its lease, whose packets are small. Only a job remembers a coordinator that it had to depose, and an idle cluster offers every new job the same nodes in the same order.

## Why it is open

No fix has been tried. The allocator would have to remember suspects beyond the end of their job, and yet let a mended node back.

## Test

`Allocate.ANewJobIsNotGivenTheCoordinatorThatFailedTheLast`, which is expected to fail. The learner has no test.
