# 9-M8. One full disk stopped all saves within a long operation

Known as [Z80](Z80-full-disk-within-a-long-operation.md), and shown again by an independent test of changes of plan.

## How it showed

A gang of six saved every second within one long product. One member's disk filled up, and the gang then computed for 75 s unsaved, although the other five had room for every shard.

## Cause

A member may send its capture from memory, or be replaced, only once its disk counts as full. At a place that the plan has not marked, no disk ever did, since the disks are not planned for such checkpoints, and all of them may be too small.
Between two operations, one such failure also ended all tries at unmarked places for the life of the gang.

## Fix

The coordinator sees all members' captures, and so can tell the two cases apart. If at most two members lack room, and at most half of them, their disks are full. All then goes as at a marked place: such a member is replaced, or else saves from memory. Rank 0 cannot do that, so its gang is formed anew.
A gang of one has no others to compare with. Its disk is full if it could not take even the checkpoints that were planned.

## Test

`test_one_full_disk_stops_no_save_within_a_long_product`, for rank 0, for another rank, and for a gang of one.

## Cost

Where all disks are barely large enough for such a checkpoint, up to two members may be replaced for lacking room. That costs the work since the last checkpoint.
