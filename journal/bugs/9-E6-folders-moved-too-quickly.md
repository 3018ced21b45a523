# E6. Moving folders one node at a time stopped the ledger

Fixed. Found by an independent test of the operator's tools at `37f04efe`.

## How it showed

Each node was stopped, copied and started, and the next was touched once it answered `/v1/health` with 200. In 7 of 10 runs the ledger stopped until `harrow recover`.

## Cause

A copied log may not vote, so the node has to be replaced by a new member, which takes some seconds. Meanwhile it read the ledger through the other voters, and called itself healthy. After three such nodes, three of the five votes could not be cast.

## Fix

While its folder is a copy and the roster names it as a voter, a node answers `/v1/health` with 503 and the reason, and `harrow_ready` is 0. It serves all other requests. The manual says what to wait for.

Letting a copy vote if the others still serve was rejected: nothing shows that the copy has every write that its member once acknowledged.

An operator who waits for nothing can still stop the ledger, as by emptying three disks in a row. No data is lost then.

## Test

`test_folders_are_moved_one_at_a_time_as_fast_as_their_nodes_are_healthy`.

## Cost

A moved voter is healthy a few seconds later.
