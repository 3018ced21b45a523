# C10. Valid jobs were refused, or got 500

Found by the review of `6b9627d`, independently of the code.

## How it showed
- A matrix product in 99 slices, on nodes of four threads, got 500.
- A vector times 2,000 matrices of 40 x 40 was refused by nodes of 64 MiB, which said that no number of them would do.
- One failed read of the node's disk gave a final 400, "is truncated or damaged". A failed rename gave 500.

## Cause
- The one range was rounded up to a multiple of the slices that run side by side, and so was longer than the job.
- The larger of two tensors absorbs the other, and is made first. So each matrix was loaded, and waited for the product of all earlier ones.
- libzip's errors were all taken for the archive's, and `std::filesystem`'s exceptions for bugs.

## Fix
- A range is at most as long as its job.
- An operand is made first if making it last would take four times the memory that its subtree needs.
- libzip reads through a `File`, whose errors say that the node is unavailable. Whatever else the system denies a node, such as a rename, memory or a thread, gives 503 on every client route.

## Test
`LayOut.NoRangeIsLongerThanItsJob`, `LayOut.AChainOfMatricesIsNotLoadedAllAtOnce`, and `tests/test_failing_disk_at_submission.py`, which fails each of the first 24 reads and 4 writes, and a rename.

## Cost
None known.
