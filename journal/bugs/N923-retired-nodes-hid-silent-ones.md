# N923. Retired nodes hid the silent ones, and a job was refused for good

Found by a tester.

## How it showed

While attacking [N913](N913-refused-while-nodes-were-silent.md). Six nodes ran, and 32 had been retired. Two of the six were paused until their leases ended, and a submission was then refused for good.

## Cause

Only the first 32 unlisted nodes were asked whether they still ran.

## Fix

Before a final refusal all are asked, 32 at a time.

## Test

`Profile.NorIfManyRetiredOnesComeBeforeThem`

## Cost

None but in that case: a round of requests for each 32 nodes.
