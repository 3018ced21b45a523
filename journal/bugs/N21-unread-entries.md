# N21. One read that timed out let copies of a damaged member outvote the sound ones

Found by a developer, while fixing or checking other bugs.

## How it showed

By reading the audit, with an overloaded host in mind. It was not seen on real processes.

## Cause

etcd sends its leader's database to a voter that is far behind, so one damaged disk can become three equal ones. Only the entries' own checksums then show which side is right ([L1](L1-two-damaged-disks.md)).
The audit read one member of each content, and took a read that failed for one that had found nothing. The two sound voters were then outvoted for good, and replaced by copies.

## Fix

If a member's entries cannot be read, the next with the same content is tried. A content that nobody could read is never taken as right. One on the losing side blocks nothing.

## Test

`AuditRules.NorDoCopiesWhoseEntriesCouldNotBeRead`.

## Cost

While members differ and all of the majority time out, no voter is replaced. See also [N124](N124-entry-check-cut-short.md).

Checked independently of the code: its test fails with the rule switched off. The limit of 20 s was a second way to the same end.
