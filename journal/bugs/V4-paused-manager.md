# V4. Pausing the leader's node, but not its etcd, stopped all replacement of voters

Found by the review of `6b9627d`, independently of the code.

## How it showed

With that node paused and another voter dead, six healthy nodes had three voters for good. If that etcd's database hung as well, no node served at all.

## Cause

Only the node of etcd's leader manages the members, and only that node could stop a hung leader. Raft saw heartbeats, and kept it.

## Fix

Each follower's watchdog asks the leader's node whether it is fit. When three have missed it for 8 s, one has the leader's member hand over, or else sends its own member Raft's order to stand for election, which needs nothing of the leader. A member whose node has failed is then replaced, though it is sound itself. A manager that has failed at a repair for 30 s hands over to a random voter, which covers a node that is cut off from the candidates alone.

## Test

`ReplacementTest.VotersAreReplacedThoughTheLeadersNodeIsPaused`, `ALeaderThatAppliesNothingIsReplacedThoughItsNodeIsPaused` and `AFollowerCanEndItsLeadersTermWithoutItsHelp`.

## Cost

Four small calls a second, of the new kind `ledger-fitness`. While a repair is needed and every candidate fails, the lead moves every 30 s, and each move extends all leases. Harrow now writes one message of etcd's peer protocol.
