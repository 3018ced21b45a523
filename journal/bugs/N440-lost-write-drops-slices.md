# N440. A disk that lost a write to a running sum dropped slices, and the result was `bounded`

Found by a tester.

## How it showed

One node's sum file was put back to what it had held 30 ms earlier. A product of 4,096 slices was then off by 1.4e-3, with an estimate of 6e-14. A checked job ended `Inexact`, and blamed cancellation.

## Cause

A chunk of a sum is read, added to and written back for each slice. Its checksum says whose it is, but not which version. The assembler's total had the same gap, and one run's sum could pass for another's.

## Fix

The writer keeps the sum of the checksums that it has written, less those that it has read in order to write them again. That *fingerprint* must equal the sum of the checksums that a reader finds.
It is compared on the very reads that are used: for a checkpoint, for storing the sum, for adding the ranges, and for writing the result. The ledger keeps it with the sum.

A checksum in memory for each chunk would have found the loss sooner, but a sum can be far larger than a node.

## Test

`LostWrites`, in `src/execute/lost_writes.test.cc`, and `test_a_disk_that_loses_writes_to_a_running_sum_drops_no_slice`.

## Cost

Up to ten more bytes for each sum in the ledger. The work since the last checkpoint is done again after such a loss.
