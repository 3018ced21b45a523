# N664. A patient command, or a loop of short waits, never learnt of new nodes

Found by a tester.

## How it showed

All five nodes were replaced during a job. `harrow result --patience 3600` and a Python loop of `job.wait(10)` went on waiting after its end.

## Cause

The fix of N531 refreshed the command's list once in each `--patience`, and Python's only in waits of more than 12 s.

## Fix

The command refreshes it at least each minute. In Python any request for a status, a list or the like refreshes a list that is a minute old. It does so in the background, so that no timeout is exceeded.

## Test

`test_and_so_do_its_short_requests`, and `ClusterClient.ListsTheNodesEachMinuteHoweverPatientItIs`.

## Cost

One list of the nodes, and in Python one short thread, a minute for each client in use.
