# V9. A retired founder's name that no longer resolved kept every node from starting

Found by the review of `6b9627d`, independently of the code.

## How it showed

After a power cut every node exited with code 2, which systemd does not retry.

## Cause

Every name in `--voters` and `--contacts` had to resolve. The commands, the doctor and `recover`, which take their addresses from the same setting, failed alike.

## Fix

A name that does not resolve is left out, with a warning. A node that lacks one never founds a ledger. It is refused only if it is a founder with no roster and no `--rejoin`, or has nobody left to ask.
The number of voters no longer depends on that list.

## Test

`tests/test_first_voters.py`.

## Cost

A mistyped name is only a warning on the nodes that do not found the cluster.
