# N707. A node could not start on a full disk

Found by a tester.

## How it showed

Nodes ran as a service user, and root filled one voter's ext4 disk. After a power cut that node exited at every start, with "cannot make .../store/scratch". The ledger waited for it until somebody made room.

## Cause

A start removed `scratch/` and made it again. The block that it freed went to root's reserve.

## Fix

It only empties the folder. If `store/` or `scratch/` is missing and the disk is full, read-only or failing, the node warns and starts; they are made when first needed. Other errors, such as a wrong owner, still stop it.

## Test

`Disk.AStartEmptiesTheScratchFolderAndNeedsNoNewOne`. The scene itself needs root and a loop device, and was run by hand.

## Cost

None.
