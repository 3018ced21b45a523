# S10b. One full disk stopped all checkpoints

Found by the review of `6b9627d`, independently of the code.

## How it showed

A job needed all six nodes, and the store of one filled up. It took no checkpoint any more, though the other five had room for every shard.

## Cause

A capture needed room on its member's own disk, to spill to if the work needs the memory before the capture has been sent.

## Fix

If one or two members lack room, they now keep their captures in memory until they are sent, and the work waits for that as far as it must. They are given no shards to hold.
Rank 0 always writes a part of its capture, so it is excluded once, and comes back at another rank.

## Test

`Standstill.AGangThatCannotDoWithoutAFullDiskStillSavesItsWork`, and `needed_disk_fills` in `tests/faults/test_standstills.py`.

## Cost

Such a gang may stand still while it saves. A full rank 0 costs a pause of 10 s. It does not work where a member's part is in over 2,048 pieces of under 32 KiB, whose records would exceed the memory bound. `Order` has a new field.
