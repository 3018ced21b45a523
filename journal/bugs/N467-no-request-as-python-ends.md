# N467. Under Python 3.12 a client that was a minute old sent no request once the main thread had ended

Found by a tester.

## How it showed

While attacking the fix of N664, which brought it. `atexit.register(job.cancel)` raised "can't create new thread at interpreter shutdown", and the job ran on.

## Cause

A request first starts a thread to list the nodes, if the list is old.

## Fix

If that thread cannot start, the request goes on without it.

## Test

`test_a_request_is_sent_though_no_thread_can_start`.

## Cost

None.
