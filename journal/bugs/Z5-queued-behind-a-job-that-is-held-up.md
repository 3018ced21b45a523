# Z5. A job was `queued` behind one that could not go on

Seen in one run of four of `test_every_promise_is_kept[too_little_disk]`, and [first noted with no cause](Z4-two-failures-in-a-run-of-the-tests.md). Running that trial alone showed it again.

## Cause

All seven stores were full, and stayed so for 83 s. A job with large sums was paused for that. A second job was accepted meanwhile, and its sums could take all of the little room that was free, so it had to wait for the first.
It called that `queued`, which tells a user that its turn will come. The trial keeps a fault until every job advances or is paused, so it waited too.

The first guess was that the share of the room had gone stale after the disks were freed. The record shows otherwise: the job began within a second of the first one's end. The stored upload had no part in it either.

## Fix

A job that waits for the room of a job that is held up is `paused`, with the same reason. `Loan::paused` was not reused, since it means a lack of nodes to the allocator and the coordinator.

## Tests

`Allocate.AJobBeginsOnlyIfItsSumsFitBesideThoseOfJobsThatHaveBegun`, and the trial, which is unchanged.
