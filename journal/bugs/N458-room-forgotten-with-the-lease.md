# N458. A node that had lost its lease listed the room that it had at its start again

Found by a tester.

## How it showed

While attacking the fix of [N449](N449-room-measured-once.md). Five nodes had started on a full disk, which was then freed. After a pause of 15 s they listed no room for about a second, and in 2 of 28 pauses a job was refused for that.

## Cause

A node registers with the profile that it started with.

## Fix

The same process keeps the larger room that the ledger has for it.

## Test

`Care.ANodeThatStartedOnAFullDiskReportsItsRoomOnceThereIsSome`.

## Cost

None.
