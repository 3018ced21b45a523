# N822. A long product could run with no checkpoint tried

Found by a whole run of the tests, at `0c7caeb`.

## How it showed

`test_a_long_product_that_the_disks_cannot_save_says_so` waited in vain for a reason that says "no room". With twelve copies of its scene at once it failed in 2 of 36 runs. In those the log had no failed save.

## Cause

A gang decides by its pace whether to cut an operation into stages. It took that pace from whatever had come before, here six small operations of 5 ms in all. If they had been quick, it took the whole product as one stage,
however slow it then became. In production, a few small operations that beat their prediction could so leave a product of many minutes unsaved.

## Fix

Work that took under a second counts as having taken one (`kLeastTimeForAPace`). So a gang's first stages are short, and grow as its pace is borne out.

## Test

`Lookout.AFewQuickOperationsDoNotVouchForALongOne`. The test that failed is unchanged. With the job held only after its small operations, and a product predicted to be half as long, its scene failed in 2 of 8 runs before the fix and in none of 8 after.
Twelve copies on six cores, with a twelfth of the test's patience, often ran out of time; none of those had passed the product unsaved.

## Cost

A gang looks for an overdue checkpoint a few times more in its first second.
