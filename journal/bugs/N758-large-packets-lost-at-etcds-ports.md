# N758. A leader that lost large packets only at etcd's ports still stopped the cluster

Found by a tester.

## How it showed

While attacking the fix of N749. With the fault at those two ports alone, as a firewall or a shaper might have it, no job ended in 75 s.

## Cause

The large question went to the node's own port.

## Fix

A follower's probe of the leader's member is as large. If it goes unanswered, that counts as a read that was held up.

## Test

`SlowReadsTest.AndOneThatNoLargeProbeReachesThoughReadsAreQuick`.

## Cost

Another 40 KiB a second to the leader. A fault that drops only large packets which leave etcd, or only at its port for peers, was still not looked for: see [N870](N870-large-packets-lost-between-members.md).
