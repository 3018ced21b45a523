# S3. A coordinator that could not commit held its job for ever

Found by the review of `6b9627d`, independently of the code.

## How it showed

The coordinator's link dropped packets of over 1,400 bytes. It kept its lease, and the job showed `running`, with no reason and no further step, for as long as it was watched.

## Cause

A coordinator was replaced only if its lease ended or it resigned. To resign is a commit too.

## Fix

Every coordinator commits at least every 4 s. The allocator reads those revisions every 2 s, and replaces one that has committed nothing for 20 s of its own watching (`allocator/commit_watch.h`).
That covers a coordinator that never learns of its duty, or cannot claim the job. The successor excludes the node.

The allocator could go blind on such a link in the same way, since a watch that stands still raises no error. It now reads the running jobs' queue entries with those revisions, and steps aside if that fails, or if the queue cannot be read afresh.

## Test

`Standstill.ACoordinatorThatCannotCommitIsReplaced`, `…ThatCannotEvenClaimItsJobIsReplaced` and `…WithNothingToTellIsNotReplaced`; on real processes, `coordinator_drops_large_packets` in `tests/faults/test_standstills.py`. The case that first showed it went on after 29 s.

## Cost

One small commit every 4 s for each job that has a coordinator and no news, and one read by the allocator every 2 s. `Loan` has a new field.

## What failed

In 1 of 12,000 further schedules, the coordinator had excluded every other node before it fell silent, and so was named as its own successor again and again. The last two that were deposed now come after excluded nodes.
