# N748. The doctor passed a store on a disk of its own that was full

Found by a tester.

## How it showed

With `DATA/store` mounted apart, and full or read-only, the node listed `disk_full`, but the doctor reported the room of `DATA` and exited with 0.

## Cause

It measured and probed only `DATA`.

## Fix

If the store is on another device, the doctor checks both, and reports the worse.
A second tester found that the first version counted the store against the other disk too, and passed a link to a disk that was not mounted. Both are mended; only the second has a test.

## Test

`test_the_doctor_finds_a_store_on_another_disk_that_takes_no_write`.

## Cost

None.
