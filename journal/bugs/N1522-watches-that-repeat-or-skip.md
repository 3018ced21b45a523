# N1522. A watch could repeat old changes, or leave some out for ten minutes

Found by an independent reading of etcd's source. Neither has been seen in a cluster.

## Cause

A member of etcd that is sent a snapshot may tell a watch of earlier changes again, and one that lags at a compaction may leave out a deletion (etcd's issues 18089 and 19179). `Follower` applied whatever came, and read afresh only when its watch ended, after 600 s. The allocator could then have lent nodes to a job that had ended.

## Fix

A watch passes on only changes that are later than all that it has passed on. `Follower` reads its records again every 30 s or so, when its watch brings a change or a heartbeat, and ignores changes that such a reading has overtaken.

## Test

`EtcdMessages.AWatchPassesOnNoChangeThatItIsToldAgain` and `Follower.CatchesUpWithWhatItsWatchLeftOutAndNeverGoesBack`.

## Cost

One more read of the ledger by each node every 36 s.
