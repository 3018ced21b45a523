# N449. A restart while the disks were full made the cluster refuse users for good

Found by a tester.

## How it showed

Five nodes were restarted while another's file filled their file system to 95%. Long after it had gone, a dot product was refused: "one user may have only half of the 0 B that the others leave of the disks".

## Cause

A node measured its store's room once, when it started. Its disk's size was also taken from the data folder, although the store may be a mount of its own.

## Fix

A node reports its room again whenever that has grown by an eighth. It never lowers it, since a refusal is final. The size is that of the store's file system.

## Test

`Care.ANodeThatStartedOnAFullDiskReportsItsRoomOnceThereIsSome`.

## Cost

One more `statvfs` in each round of a node's chores.
