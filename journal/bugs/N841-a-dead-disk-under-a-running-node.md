# N841. A disk that died under a running node was repaired only at the scrub's pace

Found by a tester.

## How it showed

A file system was shut down under its node, which ran on. After 125 s, 13 of its 123 results still lacked a copy; in production it could have been a day. Once, a disk that had rotted wholly went unnoticed for 135 s too.

## Cause

Only a holder that said it had no good copy became a suspect, and this one gave errors. In the other case a repair had just given the bad disk a fresh copy of the oldest blob, which was its only sample.

## Fix

A holder that answers with an error is a suspect too, so all its blobs are checked without rest. Its samples are by turns its oldest blob, and one at random.

## Test

`Blobs.RepairNamesAHolderWhoseDiskGivesOnlyErrors`. No test shows the random samples.

## Cost

A passing error has all of that holder's blobs read once.
