# N322. A restart tried for ever to begin an empty log on a disk that took no writes

Found by a reviewer of earlier fixes, who had not written them.

## How it showed

Two of four voters lost their logs in a power cut, and one of those two could not write its folder. The restart chose that one four times a second, and the ledger stayed down, though the other would have done.

## Cause

Since [N120](N120-writes-on-two-disks.md), one of the two is given an empty log. Of two that were worth the same, it was always the first.

## Fix

The attempt's ballot, which is random, chooses between equals.

## Test

`RestartTest.FourVotersRestartThoughOneOfTwoEmptyDisksTakesNoNewLog`.

## Cost

None. If the other of the two still has a log, beside a database that etcd cannot open, that log is not given up. The ledger then waits, and gives the first disk's error, until that disk is replaced.
