# N36. A result cannot be downloaded through a node whose disk has no room for it (open)

## How it showed
By looking for other cases of [L4](bug-L4-repair-through-own-disk.md), and then in the test. Such a node answers 503. Clients go on to the other addresses
that they were given, so it matters only if none of those has room or a copy. Nothing is lost.

## Cause
A node that holds no copy fetches one to its own disk, and sends that.

## Fix
None, for lack of time. The server can send only a file or a text, and would have to pass on bytes as they come from a holder. The 503 now names the holders.

## Test
`tests/test_results_and_full_disks.py`, as an expected failure.

## Cost
None.
