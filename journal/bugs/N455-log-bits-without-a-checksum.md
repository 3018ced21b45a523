# N455. Rot in the bits of a log that no checksum covers still went unseen

Found by a tester.

## How it showed

While attacking the fix of [N448](N448-rot-in-a-running-voters-log.md). A bit of a record's kind, or of its frame's padding, was flipped on voter after voter. None was replaced, and after a power cut etcd could start on no disk.

## Cause

etcd's checksum covers only a record's data. Harrow worked the padding out for itself, and skipped kinds that it did not know, where etcd fails.

## Fix

A frame must be exactly as etcd writes it, and a record's data must fit its kind. That holds for the scrub and for a restart alike.

## Test

`LogSummaryTest.NoFlippedBitGoesUnseenButInThePadding` flips every bit of a log that has each kind of record.

## Cost

None.
