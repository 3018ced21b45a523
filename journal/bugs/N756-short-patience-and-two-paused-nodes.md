# N756. With a short patience, the command gave up on two paused nodes

Found by a tester.

## How it showed

While attacking the fix of N782, which brought it. With `--patience 12`, and the node in use and one other paused, 9 of 30 watchers tried those two in turn and exited with 3, though five nodes served.

## Cause

The node that had last replied was due again after half the patience, which one silent attempt outlasts.

## Fix

If that node is silent, it is not due again within 20 s, which is more than two silent attempts.

## Test

`ClusterClient.TriesAThirdNodeBeforeItReturnsToOneThatHasFallenSilent`.

## Cost

None.
