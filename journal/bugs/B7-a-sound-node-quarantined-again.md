# B7. A sound node was quarantined again

Found by an independent test of stalls. A job ended well on a quarantined node, which was then quarantined again.

## Cause

The judge only hid a node's record while it was at work.

## Fix

The record is erased once that job has advanced or ended, unless a job still accuses the node. The allocator cannot tell a cancelled job from a finished one, so that clears the node too.

## Test

`NodesHealth.ANodeStaysSoundOnceAJobHasAdvancedOrEndedWithIt`.

## Cost

A node that fails only some jobs must fail two more before it is quarantined again.
