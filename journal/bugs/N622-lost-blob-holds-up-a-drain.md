# N622. A blob with no copy left kept its holders' drains from ending

Found by a tester.

## How it showed

By reading, and then in a test. `harrow recover` can bring back a deleted job, whose files are gone. The drain of each of its three holders then says "copies of files on it" for good.

## Cause

A drain counted the records that name the node. Only a repair changes those, and it needs a copy.

## Fix

A drain asks the node which of those files it has, and does not count the others. A node that is dead or silent may have the last copy, so all of its records still count. The ledger is left as it is.

## Test

`Care.BlobsWithNoCopyLeftDoNotHoldUpADrainButALastCopyDoes`.

## Cost

A new call, `look-for-copies`, usually once each time that a drain is read. A silent node delays the answer by that call's timeout.
