# Taking the control plane off the cores

## Where it goes

`bench/run timeline --seed 91001`, on 32 quiet cores, after the cures of [F14](../bugs/F14-a-valid-job-was-never-accepted.md) and [F15](../bugs/F15-a-gang-broke-with-no-fault.md) and before any work on speed:
40 right answers in 352 s, three kills and three broken gangs, 124 s of planning, and 13.4 GB saved, the slowest save in 7.6 s.

| % of the cores | computing | etcd | gang links | idle | nodes' unnamed threads | the benchmark | planning | watch for hangs | HTTP | allocator |
|---|---|---|---|---|---|---|---|---|---|---|
| | 83.5 | 6.7 | 2.4 | 2.3 | 1.5 | 1.1 | 0.5 | 0.5 | 0.6 | 0.2 |

So planning and checkpoints, which were suspected, cost little, and etcd is the largest item. Another seed on another machine had shown 9% idle at `e27441a8`; the two runs cannot be compared.

Every request to etcd was logged for 191 s of a small night on 150 nodes. There were 413 a second:

| a second | | grows with |
|---|---|---|
| 73 | renewals of leases | nodes |
| 45 | the voters' probes of each other | nothing |
| about 85 | the collector: a job's keys, the roster, and whether the ledger is growing | jobs × their nodes |
| 36 | asking whether the allocator's or the repairer's role is vacant | nothing |
| 40 | clients' reads of jobs | clients |
| 17 | members looking for inputs, and for holders of shards | jobs × their nodes |
| 6 | writes, each with two more reads for its receipt | running jobs |

What one request costs the five members together, from 500 of each at 200 a second. These are single runs on a shared machine, with etcd 3.4.23. At rest the members took 0.45 cores.

| | ms |
|---|---|
| a linearizable read, through the JSON gateway | 2.7 |
| the same by gRPC | 3.0 |
| a read of the member's own copy | 0.9 |
| a linearizable read on a new connection | 5.9 |
| a renewal, through the gateway | 1.8 |
| the same by gRPC | 0.7 |
| a member's status | 1.2 |

**A wrong guess: the JSON gateway is the cost.** For reads it is not. It is the round of heartbeats by which the member confirms that it is current, which wakes all five. And each of our reads asks three witnesses, so it costs 8 ms.

## Glances

`Ledger::glance` asks one member for its own copy. It is used only where a stale or false answer can merely cost time, and any answer that would lead to a change is read again properly.

| who | glances to learn | and still reads properly |
|---|---|---|
| a candidate for a role | that another has it | every 5 s, since a damaged member could hide a vacancy |
| every node, each 30 s | that the roster and its registration stand | once for each registration, and at any difference |
| the collector | that a job goes on, so that its files stay | the first time, and before it removes anything |
| a member | who holds its inputs, which it checks by their digest | if any record is absent |

Statuses, results, acceptance, commits and repair are untouched.

Two idle clusters of 40 nodes ran side by side on a shared machine, one with glances and one without. In three spells of 30 s, etcd took 0.27, 0.28 and 0.29 cores against 0.33, 0.34 and 0.36.
That is only the part that does not grow. By the counts above, a night on 512 nodes should save about 0.5 of its 2.1 cores; that is an estimate.

## Long narrow jobs

In that night two lattices ran for 200 s on three nodes each, since their tensors are too small to share out. A job is due after ten times its own running time, or two minutes. So in a night of two minutes such jobs would start last,
and end it on a tenth of the cores. Now a job that wants at most a quarter of the cores does not wait for processors if, at four threads to a core, it would last as long as all the work in the queue. Such jobs together want at most four threads a core, whatever the queue.
Where each node has its own cores, nothing changes. This was reasoned from the timeline, and is tested as a rule; its gain was not measured by itself.

## Not built

| | would gain | why not yet |
|---|---|---|
| Renewals by gRPC | 0.3 cores at 512 nodes | Under HTTP/2 hanging up leaves the connection open, and the detection of cut links relies on closing it. |
| One renewal for a host's nodes | 0.45 cores | A lease would no longer show that its own node reaches the ledger. |
| A slower pace for healthy voters | up to 0.25 cores | It is the voters' failure detector. |
| The coordinator samples the holders of shards, once for its gang | about 0.2% | Each member of a gang on one host still reads a sample at each save. |
| A narrower gang for a wide job that starts alone | unknown | A lattice of width 13 took 137 processor seconds on 128 nodes. On 256 it had not ended after five minutes, on five cores that others used too; see the end of F15. |
