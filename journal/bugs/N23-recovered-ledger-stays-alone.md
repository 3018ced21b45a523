# N23. A young ledger that was recovered from a damaged disk got no more voters, and so took no job

Found by a developer, while fixing or checking other bugs.

## How it showed

The only disk that was left had one flipped bit. The second `harrow recover` used it and reported success. Every learner was then found to differ, and was removed.

## Cause

Until its first snapshot, at 10,000 entries, etcd has a new member replay the log. The learners so got the entry as it was written, and not as the leader held it. Since [L1](L1-two-damaged-disks.md), a learner votes only if it equals the leader.

## Fix

A recovery's first start of etcd takes a snapshot at once. New members then copy the database, as they do in any older ledger.

## Test

`ReplacementTest.ALedgerThatIsRecoveredFromADamagedDiskGetsFiveVotersAgain`.

## Cost

The damaged entry stays damaged, though a young log still has its true value.
