# N121. One failed read made a sound log count as lost, and a confirmed write could go with it

Found by a developer, while fixing or checking other bugs.

## How it showed

A write was on three disks, two of which were rolled back in a power cut. The third failed to open one file as its node started. The ledger restarted without the write.

## Cause

Any error in reading the log made the disk count as damaged, and that verdict was kept. A folder that could not be listed, for lack of descriptors say, even counted as holding no log. Such a log was later deleted.

## Fix

Only a failed checksum, or reads that have failed for 10 s on end, make a disk count as bad. Until then the node gives no report, so a restart waits for it. It reads again each time that it is asked. A lack of memory or descriptors never counts.
A log that cannot be read is set aside, not deleted.

## Test

`RestartTest.ALogThatCannotBeReadForAMomentIsNotTakenForLost`, and `UnreadableLogTest`.

## Cost

A disk whose reads fail for good delays a restart, or its own replacement, by 10 s. A folder that is not mounted still looks like an empty disk, and is one of the two that may go bad.
