# N740. A ledger's leader with a bad link kept the lead, and slowed every job

Found by the fault trial `bad_links`.

## How it showed

One node's packets were damaged, 2% of them, and a job with 32 sums to add stood still for 73 s. It had no gang, and that node had no part in it.
For the whole fault a status took about 1 s instead of 0.05 s. The trial fails only when its aim happens to find the leader's node, and such a job comes.

## Cause

The node's member was etcd's leader. Each damaged packet ended a TLS stream, and lost the messages in it, and a follower repeats a read's question only after 0.5 s. Enough heartbeats got through that Raft kept the leader.
It answered most probes and had applied everything, so its watchdog found nothing, and its node said that it was fit. Adding a sum takes several reads, each with three witnesses.

## Fix

Each follower times one read a second. A leader counts as missed once slow reads have cost 6 s, of which a fifth of the time is forgiven, while a quorum of followers answer quickly by themselves. The rule of V4 then moves the lead.
That covers any fault that slows the reads through the leader alone. Since the cause may be common to all, each move that does not help doubles the wait, and a former leader waits longest.

A first version timed the read after the round's probes. The probe of the leader waited for one of its good moments, and so the read was always quick.
A second asked for an unbroken spell of slow reads, and missed a leader that stalled in bouts. It also excused the leader whenever the follower lacked a witness, which such a leader causes.

## Test

`ReplacementTest.ALeaderThatKeepsStallingLosesTheLead`, which the first version failed, and `SlowReadsTest`. The trial is unchanged.
`python -m tests.faults.soak --episodes as_leader:damage_wire` aims that fault at the leader every time.

## Cost

Four small reads a second. The ledger is still slow for 15 to 25 s. The present rule is slower than the second version for a mild fault: every fourth read takes 81 s to count, not 8, and a mended leader is cleared after 17 s, not 6. Its unit tests changed accordingly. If all the voters' disks are slow, the lead may move in vain a few times, ever more rarely, and each move extends all leases.
