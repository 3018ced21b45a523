# L2. One crash of etcd during a restart lost an accepted job

Found by the review of `6b9627d`, independently of the code.

## How it showed

A job was on three disks. After a power cut one was old and one empty, and the third's etcd was killed once as it started. The ledger started without it, and the job was a 404.

## Cause

A disk that etcd had ended on counted as damaged, and its log was then ignored, though it could be read. The check against committed entries compared indexes without terms,
so a longer tail that had never committed passed it.

## Fix

Every log that can be read counts. That alone would wait for good on a newest log whose database is ruined, so the restart now copies the newest log's last entries
into the other voters' logs, until at most two are behind, and then starts all. It no longer matters whether the newest one's etcd runs. The roster carries its term.

The same rule serves six voters. There four must start, and three of them with stale disks could elect a leader among themselves.

## Test

`RestartTest.TheOnlyLogWithAWriteCountsThoughItsEtcdNeverStarts`, `RestartTest.SixVotersRestartThoughTwoDisksAreEmpty`, `RestartRulesTest.ALogCountsThoughEtcdHasFailedOnItsDisk` and `LogCopy`.

## Cost

Harrow now appends entries to etcd's log, and so depends on more of its format. There are two new calls, and new fields in the roster and the order to start.
Each 128 KiB that is copied rereads both logs, so a voter that is far behind and is needed slows the restart.

## What was not chosen

Telling a damaged disk from a killed process by how etcd ended. A full disk, a port in use and a lack of memory all end it as damage does.

Checked independently of the code: random power cuts on real processes, also during the restart, with wiped, rolled-back and ruined disks and a snapshot every 50 entries; a copy across two of the log's
files; and a log that ends inside a record (`EtcdTest.AMemberResumesFromALogThatEndsInsideARecord`). No write was lost, but it found [N13](N13-voters-interrupt-a-long-copy.md), which also changed the size of a copy's steps.
