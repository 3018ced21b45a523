# N361. Two threads could free one request, if it was recalled just after its connection had timed out

Found by a reviewer of earlier fixes, who had not written them.

## How it showed

It was found by reading [C4](../README.md#bugs)'s recalls. The thread sanitizer then showed two transfer threads in `Connection::drop_files` at once, which can free a request or a file twice. No crash was seen.

## Cause

A connection that was closed for silence still counted as waiting, and its share could be recalled until a transfer thread had dropped its request. The recall closed it again, and queued a second drop.

## Fix

A connection that has been closed at its deadline no longer waits.

## Test

`Hoarders.AClosedRequestThatIsRecalledIsNotDroppedByTwoThreadsAtOnce`. It takes 30 s and needs the thread sanitizer, so only `make sanitize` runs it.

## Cost

None.
