# N12. Four voters that lose two disks wait for the operator (open)

## How it showed

The seeded search of the voters' rules reaches it, and has to call the operator's recovery there. docs/ledger.md already listed it among the reasons to wait.

## Cause

A node that succeeds its own member must have that one removed first, which leaves four voters for a moment. If two of those then lose their disks, the other two hold every write
between them, but are no quorum. That takes three failures before a repair.

## Fix

None; it was not attempted. The restart would have to rebuild a lost member under its old id from another's whole database, or run a recovery by itself, which for a while puts new writes on one disk.

## Test

`RestartRulesTest.FourVotersDoNotRestartWithTwoEmptyDisks` expects the failure.

## Cost

The ledger is down until an operator runs `harrow recover`.
