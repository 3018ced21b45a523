# N753. Under Python 3.12, once the main thread had ended, nothing could be submitted or contracted

Found by a tester.

## How it showed

While attacking the fix of N467. From `atexit`, or a thread that was not joined, `submit`, `contract` and the fetching of a large result raised "can't create new thread at interpreter shutdown".

## Cause

Three more places started a thread: to probe a node during a long request, to tell of a long search, and to read the command's complaints.

## Fix

Each does without if none can start.

## Test

`test_a_request_is_sent_though_no_thread_can_start`.

## Cost

At such a time no node is probed, so a paused one holds a submission until its timeout, and there is no notice of a long search.
