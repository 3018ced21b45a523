# N754. Sums that had been moved waited for a silent node that once held them

Found by a tester.

## How it showed

While attacking the fix of N746, which brought it. Four of five nodes had been replaced during a job, and then one was cut off. Adding up about 170 sums took 85 s.

## Cause

It went first to the holders that a sum was committed with. With two of those gone and the third silent, each sum waited about 6 s before the ledger was asked.

## Fix

The ledger is asked first if one of those holders is not live, or once any fetch has failed.

## Test

`Restoring.ASilentNodeThatOnceHeldTheSumsIsNotWaitedForAtEach`. The tester's script seldom reaches its scene, and was not run again.

## Cost

One read of the ledger for each such sum.
