# N528. A request that was left at a paused node undid a later quota or drain

Found by a tester.

## How it showed

A quota was set to 1000, by a second node since the first was paused, and then to 0. When the first woke, it was 1000 again. Likewise a node that was "safe to stop" went back into service.

## Cause

The cure of [W10](W10-name-means-another-job.md) covered only submissions. These requests are safe to repeat, but not after one that changes the same thing.

## Fix

The client and the command send one `Harrow-Call` header in all attempts of a request that changes anything. The transaction that changes a quota or a drain claims it (`ledger/calls.h`), so only one attempt has an effect, wherever the others were paused.

## Test

`test_a_late_attempt_does_not_undo_a_later_quota`, `test_nor_a_later_drain_or_its_end`, and `Quotas.AnAttemptThatIsPausedBeforeItsWriteUndoesNoLaterChange`.

## Cost

One more read, and about 60 bytes in the ledger for good, for each such request; only administrators make them. A client of one's own must send the header. A request that no node confirmed may still take effect later, as the API says.
