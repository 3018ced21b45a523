# L9. `--voters` with two addresses gave a ledger that two failures destroyed

Found by the review of `6b9627d`, independently of the code.

## How it showed

Seven nodes accepted jobs with two voters, and lost them all with those two.

## Cause

The number of voters was the length of that list, on whichever node was the manager.

## Fix

The list only says who founds the ledger. It then grows to five voters, and jobs are turned away for the time being while it has fewer than four. That also covers the moments after a recovery.

## Test

`test_a_ledger_of_two_founders_grows_to_five_and_survives_them` and `test_no_job_is_taken_while_the_ledger_has_fewer_than_four_voters`, in `tests/test_first_voters.py`.

## Cost

One more read for each submission. In a cluster of fewer than five nodes, which takes no jobs, a voter that restarts votes again only after the ledger has restarted or grown.

Checked independently of the code: the test fails on the engine from before the fix, whose ledger never has five voters.
