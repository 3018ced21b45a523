# V3. A member that skipped every write was never found out

Found by the review of `6b9627d`, independently of the code.

## How it showed

After one bit of `consistent_index` was flipped, three of five members took no writes and still voted. Leases ended every 2 s, and some replies denied an accepted job.

## Cause

Such a member counts each entry as applied. The audit compared hashes at the lowest revision of any member, where all agree, and left out a member that gave no hash.

## Fix

Each audit first writes a random token. Every member must show it in a linearizable read, at the same revision, and is hashed at that revision. One that has applied the write and lacks it is wrong. One that cannot be audited for 20 s, while others can, is replaced too. The audit no longer depends on the roster's being written, which such a leader could prevent.

## Test

`ReplacementTest.MembersThatSkipEveryWriteAreFoundOut`; `AuditRules`. No test shows the 20 s rule.

## Cost

One small write every 30 s, in the new key `ledger/audit`. The members are hashed at the same time, not in turn.
