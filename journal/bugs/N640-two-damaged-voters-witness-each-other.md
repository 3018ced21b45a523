# N640. Two damaged voters were each other's witness

Found by a tester, in the check of the promises.

## How it showed

After a power cut with one flipped bit on each of two voters' disks, nodes denied an accepted job, showed a deleted one, took a revoked token and gave an old quota, for 10 to 20 s.
Four power cuts of five showed it. A collector that read "no such job" would have erased that job's files.

## Cause

The bit was in `consistent_index`, as in [V3](V3-member-skips-writes.md), so both members skipped every write and served the same past. Any two members that agreed were believed. That rules out one bad disk, and the fault model allows two.

## Fix

No answer counts until three members have given it. One of any three is sound, and three are left with two voters down. If they differ, only the latest answer can count, once three hold it at its revision.
A node that reaches fewer than three lets its lease end, and meanwhile looks for a newer roster. A node also registers again if three members give its registration another incarnation than it was told.

Watches and leases still rest on one member. A false change leads only to a read, or to a write with conditions, and a watch ends when its member is doubted or replaced.

## Test

`TwoBadDisksTest`, with five real members; each of its three tests fails with the old rule. In the tester's script, none of 3,262 replies in three power cuts was stale.

## Cost

- A read or a write is three requests in turn, where it was two. A page is up to five, if the ledger changes meanwhile ([N641](N641-one-damaged-voter-gave-verdicts-and-revisions.md)). Renewals and watches cost the same.
- On a busy host, the members of an idle cluster of 16 nodes served 470 reads and transactions in 8 s, against 384. For 12 small jobs on 7 nodes they served 2,247 in one run, against 1,199 and 1,601 in two.
  These runs took from 5 to 13 s, so the figures are rough; three more, of both versions, did not end in the 25 s that they were given.
- It was not run on 512 nodes. There each node asks three of the four followers, so their work for reads grows by half or somewhat more. [On 1,000 nodes](../decisions/ledger-under-load.md) they had used 0.8 to 1.0 of a core, so a voter's host needs more room than before.
- A node that reaches only two voters no longer serves. With more than two voters down or damaged, what the damage touches cannot be read until the repair.

## What was ruled out

- Asking three only after a start, or until an audit has passed: a database can also rot while its member runs.
- A floor on the revisions that a node has seen: one that has just started has seen none.
- Telling the nodes whom the audit has condemned: the stale answers begin before the audit.
