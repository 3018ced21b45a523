# N422. A recalled gang within a long operation was not asked to save

Found by a reviewer of earlier fixes, who had not written them.

## How it showed

In a test of the coordinator: a gang with two steps left of a thousand was never asked for a checkpoint, however long those took. So a drain would wait for the next regular one,
and a recall with a deadline would throw away all the work since the last.

## Cause

A gang that is about to end need not save, and its time left is estimated by whole steps. That is far too little if a late step is long, and zero until a gang has finished its first.

## Fix

The time since the gang was told to stop is added to the estimate. So it is asked once it has outlasted a regrouping, at the latest.

## Test

`LongOperation.ARecalledGangSavesThoughItHasFewStepsLeft` failed before.

## Cost

A recalled gang that ends a little later than estimated may begin one checkpoint in vain.
