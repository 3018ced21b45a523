# N763. While all five voters were being drained, no job started and nothing was repaired

Found by a tester.

## How it showed

Five new hosts were added, whose etcd ports were still closed, and the five old ones were drained. A job stayed `queued` without a reason, beside five idle nodes.

## Cause

Only a voter stands for the allocator's and the repairer's role, and a node that is being drained was never elected. So both were vacant until the first successor voted, however long that took.

## Fix

A drained voter is elected if every live voter is being drained. It is marked as a stand-in, and the first voter that stays takes the role from it. Its drain waits for that successor in any case.

## Test

`LedgerTest.ADrainedVoterHoldsARoleOnlyWhileNoVoterStays`.

## Cost

One more key in the read that each candidate makes every second.
