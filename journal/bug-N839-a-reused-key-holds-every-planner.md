# N839. One user with a reused key could hold every planner

Found by a tester.

## How it showed

A user sent each node a small file that unpacks to 640 MB, under a key that had a job already. For as long as that went on, nobody else could submit.

## Cause

Comparing a repeat with its first job unpacks it on the node's one planner. Only planning itself set a mark, and asked for a fair share.

## Fix

That comparison does so too, and so does the check of an upload of 256 KiB or more. At first that was 64 MiB, and a second tester held the planners with 60 MB of options that were then refused.

## Test

`test_nor_can_one_who_has_a_key_compared_with_other_networks`.

## Cost

Two more writes to the ledger for each of those. A repeat can get 429, like a first submission.
