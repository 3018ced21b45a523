# N442. Records had changed since `683cd58`, but the format was still 5

Found by two testers.

## How it showed

Both programs printed `format 5`, so the guide said that they could be swapped in place. The new one then answered 503, "a record ends 1 bytes early", for every running job. A rolling upgrade of an idle cluster hung in its third drain.

## Cause

Format 5 was taken to be still unreleased, although `683cd58` was on the main branch with it. So six commits gave `Format.ARecordOrAMessageChangesOnlyTogetherWithTheFormat` a new checksum and left the number, which defeated that test.

## Fix

The format is 6. A folder of format 5 is refused untouched.

## Test

That test, with the pair for format 6. The testers' upgrade from `683cd58` now ends in that refusal.

## Cost

Going from `683cd58` is [an upgrade to another format](../../docs/operations.md#upgrade): fetch the results first.
