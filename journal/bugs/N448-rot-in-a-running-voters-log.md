# N448. Rot in running voters' logs added up unseen, and a plain power cut then lost the ledger

Found by a tester.

## How it showed

One bit was flipped in the log of two voters, 125 s later of two more, and 125 s later of the fifth. None was replaced. After a power cut no node had a usable copy of the ledger, and `harrow recover` refused.

## Cause

etcd reads its log only when it starts, and the audit hashes the database through the page cache. So a voter that could never start again counted as healthy. It is [L6](L6-scrub-reads-cache.md), for the ledger.

## Fix

Every 30 s each voter reads its log, snapshot and era from the disk, as a restart would. The log must reach what the member had applied a round before. It also reads its database past the page cache, and compares the two.
A fault that shows twice in the same place is reported. The manager then replaces that voter as if it were drained: its successor votes first.

With no node to spare, the manager stops it while the other four are sound, and its own node succeeds it. The voter does not stop itself, since three that did so together would end a ledger that still works.

## Test

`tests/test_rotting_voters.py` damages all five voters at once, in three ways, and then cuts the power. `MembershipRulesTest` has the three rules.
`FolderScrub.ACachedDatabaseIsReadFromTheDiskAndAWriteMeanwhileIsNoDamage` counts the bytes that come from the disk.

## Cost

A voter reads its folder every 30 s, or for a tenth of the time if that takes over 3 s. It has one more thread. `Fitness` has one more field. In a cluster of five, a rotten voter's place is empty for a few seconds.
