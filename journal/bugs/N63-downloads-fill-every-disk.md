# N63. One user's downloads of their own results filled every disk

Found by a developer, while fixing or checking other bugs.

## How it showed
A user kept as many results as [C11](C11-results-fill-every-disk.md) allows, and asked every node for each. Another user's submission then got 503 from all of them.

## Cause
A node that does not hold a result fetches a copy, and keeps it for ten minutes. No limit counted those copies, so each node came to hold all of the user's results.

## Fix
A user's copies may take no more of a node's disk than they leave free, but any one is allowed (`node/api/result_copies.h`). Beyond that the node answers 503, and the client turns to another.
A result's three holders always serve it.

Dropping each copy after its reply would be simpler. But a client that resumes a large download would have it fetched again, and slow readers could hold many copies of one result.

## Test
`tests/test_shares_of_users.py`.

## Cost
A client that is pinned to one node, and downloads more than half of that node's free disk within twelve minutes, has to wait, or to delete what it has read. The count is in memory, so a restart forgets it.

Checked independently of the code: a user asked each of eight nodes for each of their 14 results, twice, from 48 threads. The fullest disk held 85 of 96 MiB, and another user's job ran.
