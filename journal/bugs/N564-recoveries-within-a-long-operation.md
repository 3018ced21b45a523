# N564. Two failures within one long operation counted as one recovery

Found by a tester.

## How it showed

A job lost a member, resumed within a long product, saved more of it, and lost another. Its `stats.recoveries` was 1. The interval between checkpoints goes by that count too.

## Cause

Failures count as one until a gang has finished a whole step.

## Fix

A failure also counts if its gang had saved work.

## Test

`LongOperation.EachFailureOfAGangThatHasSavedAStageCountsAsARecovery` fails without the fix.

## Cost

None.
