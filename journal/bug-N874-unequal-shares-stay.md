# N874. Users' shares stay unequal after a failure (open)

Found by a tester.

## How it showed

In [the check of the promises](promises-checked-again.md), two users stayed at 5 and 3 nodes for 60 s after a kill. P28 promises equal shares.

## Cause

Nodes are recalled for a running job only if it has half its share or less (`grow` in `allocate.cc`).

## Why it is open

No fix has been tried. Each recall costs both jobs a checkpoint and a restore, so exact shares would regroup other users' jobs after every failure.

## Test

`Allocate.OwnersSharesAreEqualAgainAfterADeath`, which is expected to fail.
