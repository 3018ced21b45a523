# N749. A ledger's leader that lost large packets stopped the whole cluster

Found by a developer and by a tester, each while attacking the fix of N740.

## How it showed

With packets of over 1,400 bytes dropped at the leader's node, as a wrong MTU does, every job stood still until the fault was healed two minutes later, as `running` or `queued` with no reason.
The soak has that fault, but had not aimed it at the leader.

## Cause

No large write could pass the leader. Heartbeats, probes and most reads are small, so Raft kept the leader, its node answered that it was fit, and no member was behind another.
The manager's own writes failed, but it hands over only if a voter needs repair.

## Fix

The followers' question whether the leader's node is fit, and its answer, have 10 KiB each. So that node is missed, and the rule of V4 moves the lead.
A follower whose request for a handover fails no longer calls an election if the term has changed meanwhile.

A first attempt timed a small write whenever nothing had committed for some seconds. It failed in two runs of four: a large write mostly never reaches the leader, and the small ones then go on.

## Test

`test_a_job_is_moved_off_a_half_dead_node_and_only_off_that[leader_drops_large_packets]`; and under load `python -m tests.faults.soak --episodes as_leader:lose_large_packets`.

## Cost

The call `ledger-fitness` has a new field each way. The leader's node sends and receives 40 KiB a second more. The cluster still stands for about 15 s.
