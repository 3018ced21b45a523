# N764. A retired founder's name that had passed to another founder kept every node from starting

Found by a tester.

## How it showed

A founder was retired, and its name was made an alias of another. After a power cut every node exited with code 2, "is listed twice".

## Cause

`--voters` and `--contacts` were checked for duplicates after their names were resolved. [V9](V9-founders-name-is-gone.md) had covered only a name that is gone.

## Fix

Names of one address count once. As with a missing name, such a node never founds a ledger, and is refused only if it is a founder with no roster and no `--rejoin`. The same text twice is still refused.

## Test

`test_two_names_of_one_voter_keep_a_node_only_from_founding` in `tests/test_first_voters.py`.

## Cost

None.
