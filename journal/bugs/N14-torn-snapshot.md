# N14. A snapshot that a power cut had torn made a sound disk count as damaged

Found by a developer, while fixing or checking other bugs.

## How it showed

It was found by reading. With a snapshot file of zeros beside each voter's log, the ledger stayed down, and no log counted as readable.

## Cause

etcd writes a snapshot straight to its final name, and names it in its log afterwards. It ignores any that the log does not name. Harrow ignored only an empty file.
Members that started together take their snapshots at about the same entry, so one power cut can tear several.

The opposite was missed too. If the snapshots were lost, and the log's first files purged, the log still counted as sound, and named no voters. As the newest, it would have kept the ledger down.

## Fix

Only a snapshot that the log names is read. A log that begins after its newest snapshot is damaged.

## Test

`RestartTest.APowerCutThatTearsEveryVotersSnapshotCostsNoDisk` and `LogSummaryTest.ALogWhoseBeginningIsInNoSnapshotIsDamaged`.

## Cost

None.
