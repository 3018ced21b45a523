# N839. One user with a reused key could hold every planner

Found by a tester.

## How it showed

A user sent each node a small file that unpacks to 640 MB, under a key that had a job already. For as long as that went on, nobody else could submit.

## Cause

Comparing a repeat with its first job unpacks it on the node's one planner. Only planning itself set a mark, and asked for a fair share.

## Fix

One mark covers all that a node does with a submission, and the share is asked for first. That refusal holds the planner too, so a node repeats it from memory for a second.
Two narrower tries failed. With marks for that comparison and for large uploads, a second tester held the planners with 60 MB of options that were then refused, and with small valid jobs, whose storing took longer than their planning.

## Test

`test_nor_can_one_who_has_a_key_compared_with_other_networks`, and `TurnedAway`.

## Cost

Two writes to the ledger for each repeated or refused submission, which can now get 429 too. One user's sweep has three quarters of the nodes while its jobs are stored, too.
