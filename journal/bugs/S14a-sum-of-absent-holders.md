# S14a. A committed sum was withdrawn while its holders were merely away

Found by the review of `6b9627d`, independently of the code.

## How it showed
The documents admitted it. If three members in turn could not fetch a large sum, its range was computed again in full, even if the holders
were back a second later.

## Cause
The coordinator deleted the sum's key first, and with it the list of its holders. Other sums on the same three nodes went with it, even if those nodes
were live and had them.

## Fix
The rule of [L3](L3-checkpoint-of-absent-holders.md). The sum stays in the ledger, and the coordinator asks its holders each second. If one has
it, computing it again stops. If all answer that they lack it, the job does not wait. A sum that was computed again replaces the old one under the
same key, in one transaction with the usual fences, so a range still counts once. This replaces the withdrawal of [exactly once](../decisions/exactly-once.md).

## Test
`HoldersAway` and `Restoring.ASumIsGoneOnlyIfAllItsHoldersSaySo`. The simulator's checker now fails on any deletion of a sum, and on a
replacement of one that was neither lost nor away.

## Cost
Up to 35 s of waiting if all three holders are gone for good. A new coordinator must find out again which sums are out of reach.

Checked independently of the code: by reading, for a range that counts twice or not at all when a holder returns during or after its replacement. None was found.

Checked independently of the code: every change to the simulator's checker, seeds and limits was read. No old seed or limit has changed. No sum may now be withdrawn, or be uncommitted at an assembly, which is stricter.
A second commit is allowed once, under the same key, and only for a sum that the test has lost or hidden.
