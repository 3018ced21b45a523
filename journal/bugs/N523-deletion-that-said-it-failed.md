# N523. `harrow delete` said that it had failed, and the repeat deleted an older job

Found by a tester.

## How it showed

Two jobs had one name. A node deleted the newer and died before its reply got through. The command asked the next node, and ended with "there is no job". Run again, it deleted the older job and its result.

## Cause

The command took every 404 for final, also that of a repeated request. libcurl may repeat one by itself, on a connection that it has used before.

## Fix

A 404 is a success if the job's name was just looked up, or if an earlier attempt may have been served. If no node answers at all, the message says to repeat the command with the job's id, and gives that.

## Test

`test_a_deletion_whose_reply_was_lost_succeeds` in `tests/test_lost_replies.py`.

## Cost

Deleting an id that never existed succeeds if a node fails during the request, as in Python.
