# N822. Under load, a product of a few seconds can end before any checkpoint is tried (open)

Found by a whole run of the tests, at `0c7caeb`.

## How it showed

`test_a_long_product_that_the_disks_cannot_save_says_so` waited in vain for a reason that says "no room". With twelve copies of its scene at once it fails in 2 of 36 runs, and in 2 of 48 with the program of `ada294e`.
In those runs the log has no failed save, and only "slow to advance or to save, with no link to blame".

## Cause

Not found. Either the gang is never asked for a checkpoint within the product, or the test lets it pass the place before it hears.

## Why it is open

No fix has been tried. The test is unchanged, and cannot be an expected failure, since it mostly passes.
