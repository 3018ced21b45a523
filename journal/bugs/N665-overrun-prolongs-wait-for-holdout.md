# N665. An overrun doubled the wait for a later holdout

Found by a tester.

## How it showed

By reading, and then in the simulator: a member was excluded for an overrun, and later another spun unnoticed by its node. The gang waited 90 s for that one, where 45 s is the rule.

## Cause

Both limits doubled with one counter.

## Fix

Each has its own.

## Test

`Standstill.AnOverrunDoesNotProlongTheWaitForALaterHoldout`.

## Cost

A piece that is rightly slow on every node, while its peers wait, must now outgrow each limit by itself. That can take up to twice as many recoveries.
