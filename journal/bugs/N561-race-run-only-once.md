# N561. A race to resume was run only once

Found by a tester.

## How it showed

A job's only member was slow to resume, and got a racer. The racer's node was drained or killed. No other racer came, though four sound nodes were idle, and the job made no step for over 100 s.

## Cause

A gang stayed marked as duplicated when its racer ended.

## Fix

However a racer ends, the mark goes with it. A gang whose checkpoint has been set aside is not raced, since a racer would start from an earlier point, and win by that.

## Test

`Uneven.ARaceToResumeIsRunAgainIfTheRacerIsLost` fails without the fix.

## Cost

Each racer reads the checkpoint again.
