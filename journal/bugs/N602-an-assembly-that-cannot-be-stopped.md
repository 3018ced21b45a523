# N602. A cancelled job kept its node until its result was added up

Found by a tester, by reading.

## How it showed

A checked job with a result of 392 MB was cancelled as its assembly began. The node worked on for 8.0 s, and that time grows with the result. Meanwhile it could join no other gang, whose coordinator would take it for lost.

## Cause

Only the calls to other nodes heeded the gang's stop token. Hashing the sums, adding and comparing them, and checking and syncing the result did not. Nor did checking and storing a range's sum, or hashing a job's inputs.

## Fix

All of that works through files. Once its gang is dismissed, any read, write or long sync by the compute thread throws (`FilesStoppedBy`). The node of that job is now free after 0.03 s.
The exception is no `Error`, so a copy whose check was cut short is not taken for damaged. A full `Confinement` would not do, since the store shares state and cannot bear an exception at every allocation.

## Test

`GangWork.AnAssemblyThatIsDismissedReadsNoMoreOfItsSums`. Without the fix it reads 25 MB after the dismissal.

## Cost

One look at a flag for each read or write.
