# N402. Large checkpoints take longer than 120 s to repair (open)

## How it showed
By reading the fix of [N200](bug-N200-shards-repaired-late.md). It was not timed on a large checkpoint.

## Cause
One node, the repairer, rebuilds every worn capture, one after another, and reads all of a capture to make one shard. A lost node held shards of about eight members' captures.
So the repair takes as long as that one node needs to move eight members' parts of the checkpoint.

## Fix
None, and none was tried in code. The holders could each rebuild a capture, which would take about an eighth of the time. But one member's part can be over 100 GB, so that would not keep to 120 s either,
and the repairer would have to tell a slow holder from a hung one.

## Test
`CareOfCheckpoints.CapturesAreNotYetRebuiltAwayFromTheRepairer` is expected to fail. It shows the way that the bytes take, and not the time.

## Cost
Until the repair ends, or the job saves again, the checkpoint survives fewer further failures. Losing it costs work, and never the answer.
