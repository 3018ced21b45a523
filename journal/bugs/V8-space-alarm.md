# V8. etcd's alarm for lack of space stopped the ledger for good

Found by the review of `6b9627d`, independently of the code.

## How it showed

With etcd's quota lowered, ordinary jobs reached it. No job could then be run or deleted, even after a restart with the true quota.

## Cause

Under that alarm etcd refuses every put and every lease, and it keeps the alarm on disk. Nothing took it back.

## Fix

etcd's quota is off. Instead new jobs are refused while 8 GiB of the database are in use, and deleting still works. If etcd is given a quota all the same, the limit is three quarters of that, and the manager answers an alarm by compacting, defragmenting and disarming. It stops a learner, which etcd will not defragment: without that, one raised the alarm again for ever.

## Test

`FullLedgerTest`, with a quota of 32 MiB. Nothing was run at 8 GiB.

## Cost

One more read for each submission, and one new key. Deleted jobs make room only after the next compaction, up to three minutes later.

## What was ruled out

Defragmenting and disarming alone would not do at the true size. etcd's quota counts the file and not what is in use, and a member that rewrites gigabytes stands still for long enough to be stopped as hung.
