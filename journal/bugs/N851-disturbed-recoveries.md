# N851. `recover` failed if a disk hung meanwhile, and waited five minutes behind another `recover`

Found by a tester.

## How it showed

Of two commands at once, one hung though the other had succeeded. And by reading, a recovery failed if the disk of any node that had answered then hung, even a non-voter's. Tests showed both.

## Cause

The first waited for a roster of its own era, which the second had replaced by a later one. And every node that had answered the survey had to be frozen and to record the era.

## Fix

A recovery that finds a later era at its survivor ends, and says that another has taken over. One that is interrupted before it has started a member surveys the nodes again, and goes on if fewer answer.
It still takes no older log than the one that the operator agreed to. A recovery that finds no survivor left now says so.

## Test

`DisturbedRecovery`, at nodes that only act the part. Pairs of real commands were also run by hand, but did not meet the moment of the hang.

## Cost

None. Each such disk still delays the command by up to 30 s. Two recoveries at once can still interrupt each other, and then one or both fail at once.
