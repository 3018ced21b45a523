# N844. A restored lone voter denied jobs as it heard of a later era

Found by a tester.

## How it showed

While attacking the fix of [N761](N761-restored-lone-voter-takes-over.md). When the first node that knew better booted, the restored one gave 404 for a confirmed job and 401 for a valid token, for up to 3 s.

## Cause

Its guard ended once it had heard of a later era, but it still read its old ledger then.

## Fix

The guard goes by the era of the ledger that it reads, and holds while a later one has been heard of.

## Test

`Roster.NewsOfALaterEraDoesNotVouchForTheOldLedger`, of the rule alone. The tester's script shows it on real processes.

## Cost

None.
