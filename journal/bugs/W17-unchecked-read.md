# W17. A small result or sum was kept from one read, and checked on another

Found by the review of `6b9627d`, independently of the code.

## How it showed
One misread bit gave 10 for 14, with a tiny error estimate. In a sum it left the job paused for ever.

## Cause
`JobFiles::keep` read the file once for the ledger, and the check then read it again.

## Fix
The bytes that are kept are put in a file in memory, and the check reads that (`check_bytes`). A large file needs no change: its digest is taken
before the check, and each holder compares its copy with that digest.

## Test
`Restoring.TheBytesOfASmallResultThatAreKeptAreThoseThatWereChecked`.

## Cost
A few system calls for each small sum. It needs `/proc`, as the watch for hangs does.

Checked independently of the code: the case that showed it passes. Checkpoints had the same fault ([N31](N31-checkpoint-from-an-unchecked-read.md)).
