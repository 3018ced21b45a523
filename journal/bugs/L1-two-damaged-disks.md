# L1. Two damaged disks and a power cut destroyed a result on all five voters

Found by the review of `6b9627d`, independently of the code.

## How it showed

One bit was flipped on each of two voters' disks during a power cut. Afterwards no member had a sound record of one result.

## Cause

Three members restarted, and their three hashes differed, so the audit blamed nobody. The manager went on regardless: the two other good disks were replaced by copies of the damaged leader, and those outvoted the last good member. Two disks with the same damage would have outvoted it at once.

## Fix

A content counts as right only if three voters share it. Before every addition, promotion and removal of a voter there is a fresh audit, and nothing is done unless it shows the leader right. A leader that is wrong hands over. When members differ, their entries' own checksums are read too, so that copies of a damaged member outvote nobody. If no three agree and a voter is stopped, the ledger is restarted so that its disk is heard. [The ledger's page](../../docs/ledger.md#joining-while-there-is-a-quorum) has the last resort.

## Test

`ReplacementTest.TwoDamagedDisksAndAPowerCutDamageNoOtherCopy` and `NorDoTwoThatAreDamagedAlike`; `AuditRules`.

## Cost

Each replacement takes three audits, each of which is one write and a hash of every member's database. While no three voters agree, repair waits 8 s or more, and the ledger may restart. If three differ, none is provably damaged and no other disk can be heard, no voter is replaced. There are two new keys and one new call, `ledger-condemn`.

Checked independently of the code: damage that all voters share, a recovery from the only disk when that is damaged, and reads that fail during an audit. That found N21 to N24.
