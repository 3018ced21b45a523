# N464. Two tests gave their jobs one name on the cluster that they share

Found by a developer.

## How it showed

`test_contract_takes_a_key` counted two jobs named "once" in one run of all the tests.

## Cause

A test in `test_jobs.py` uses that name too, with another key. The two files share a cluster whenever one worker runs both.

## Fix

The newer test has a name and a key of its own. It asserts the same.

## Test

That test.

## Cost

None.
