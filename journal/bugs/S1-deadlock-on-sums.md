# S1. Jobs deadlocked on each other's partial sums, with no fault

Found by the review of `6b9627d`, independently of the code.

## How it showed

A job with a large result took 1.3 s alone. Three of them, submitted together, filled the disks and stayed paused. There was no result that an operator could have deleted.

## Cause

Each job is fitted to the whole of the disks, and keeps its sums while it is paused.

## Fix

A job's shape has the share of the disks' free room that its sums can take, with every run that a doubt could add. The allocator lets a job begin only if that fits beside the shares
of all jobs that have begun, running or not (`allocator/sum_shares.h`). Others wait as `queued`, and say so. Later jobs pass a waiting one only while they would also fit beside it.
A job whose sums lie in the ledger has no share, and never waits for this.

The alternative was to let one of the stuck jobs throw its sums away. That loses committed work, and can repeat.

## Test

`tests/test_sums_together.py`, and `Allocate.AJobBeginsOnlyIfItsSumsFitBesideThoseOfJobsThatHaveBegun`.

## Cost

Jobs whose sums each take over a third of the free room run one after another, even if the further runs are never needed. `JobShape` has a new field.
The share is of the room that was free at acceptance. If results fill most of that before the job runs, it pauses with its figures until some are deleted.
