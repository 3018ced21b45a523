# N423. A long operation that the disks could not save gave no reason

Found by a reviewer of earlier fixes, who had not written them.

## How it showed

On disks of 64 MiB, a product of two matrices of side 1,536 took no checkpoint, and its job's `reason` was empty.

## Cause

The disks are planned only for checkpoints at marked places. If any other finds no room, no member is to blame, and so none reported anything. That even erased the reason for an earlier failure.

## Fix

The member reports what was missing, and is still not blamed. This also holds for an overdue checkpoint between two operations.

## Test

`test_a_long_product_that_the_disks_cannot_save_says_so` in `tests/test_long_operations.py` failed before.

## Cost

None. The operation is still unsaved until there is room or it ends, but the job says so.
