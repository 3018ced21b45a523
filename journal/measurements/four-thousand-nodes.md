# 4,096 nodes

**4,101 nodes ran eight small nights at once, and gave 320 right answers in 256 s with no gang broken. A voter's etcd took 0.4 to 0.8 cores, and up to 1.1 in its worst ten seconds.
A status took 312 ms at the 99th percentile, which misses the aim of 200.** Eight full nights were not run.

    bench/start-nodes HOST 128 FOLDER --voters ... --certificates ... --memory 64MiB --cores 2 --rack ...
    bench/run night --small --times 8 --seed 1 --address ...

These are virtual machines whose links are tunnels on their own cores, so they are slower and dearer than real ones, and machines differ by up to a factor of two.
Each run was made once, on new machines, with TLS. No node's memory was watched.

## Each run, and the question for it

One machine of 32 cores ran [a gang of 1,024](../decisions/wide-gangs.md) with 20,000 of its 32,768 process ids, so it cannot hold 4,096 nodes.

| | question | machines | outcome |
|---|---|---|---|
| A | Do 4,096 nodes run eight nights? | 8 of 8 cores, the fewest whose memory covers their caps | The ledger collapsed after 230 s, and 2,531 leases ended. Stopped, with 280 right after 400 s. |
| B | Do they where the voters' hosts are spared, as among 4,096 real hosts? | 5 of 4 cores for the voters, and 32 of 2 | The ledger held. Stopped, with 131 right after 260 s. |
| C | And with fewer computing nodes, and fewer link tests? | The same, but the 32 have 2 more cores for their tunnels | 320 right in 261 s. Five gangs broke. |
| D | Do witnesses asked at once mend the status, and direct renewals the followers? | The same | 320 right in 256 s. None broke. |
| E | Do all leases outlast a silent leader? | 5, and 8 of 4 cores with idle nodes | Yes. |

**A.** Five of the eight machines had a voter, whose packets waited behind the tensors of 32 nodes or more. etcd dropped Raft's messages for a full buffer while it took about one core or less.
Each node that changed its member then read its duties again from three. That layout is not mended. Disks of 16 MB a node also made the widest job ask for 1,366 members, which never all reached their coordinator.
The founders needed about 25 s to hear each other among 4,091 nodes that asked for them. Those now ask less often after a timeout. Later clusters were whole after 39 to 51 s against a little over 48, in another layout, so no gain is shown.

**B.** A host was always allowed 32 computing nodes, which here is 16 to a core. Gangs then seemed to have collapsed, and tested their links. On one machine the HTTP loops and the unnamed threads took 0.46 cores
and the computing 0.19, and over 80% of the samples in libcurl were link tests. We had reckoned those too rare, and suspected roll calls; stack samples settled it.
Hosts now share that allowance, down to four nodes a core. A gang that advances tests four times less often once a test has found all links slow. The two changes and the larger machines were not measured apart.

## The ledger and the status

| | C | D |
|---|---|---|
| status through any node, with a new connection: median, 99th percentile, worst, ms | 63, 563, 2,104 | 36, 312, 902 |
| through a voter's idle host: median, 99th percentile | 36, 221 | 17, 172 |
| a bare TCP connection to a computing host | 4, 75 | 3, 73 |
| cores of each follower: mean, worst ten seconds | 0.54 to 0.78, 1.46 | 0.37 to 0.48, 1.10 |
| cores of the leader | 0.47, 0.74 | 0.78, 1.08 |

While 4,096 nodes register, a voter takes up to 2.2 cores.

- **Witnesses at once.** A read asked its three members in turn, and each asks the leader, which asks a quorum. From 600 nodes on they are asked side by side, on two short-lived threads. That is the likely cause of the status's gain.
- **Renewals straight to the leader.** [Earlier](../decisions/ledger-under-load.md) a follower's passing them on spared the leader, and it still does. But it cost four followers about 0.25 cores each, to save the leader 0.3.
  Three renewals of four now go straight there. The fourth shows whether the member that serves the node's watch lives. At about 6,000 nodes the leader would reach one core on these machines.
- **The floor of a status** through a computing host is about four crossings of its link: TCP, TLS, the request, and the ledger. One crossing takes 73 ms at the 99th percentile, since the nights keep those links full.
  So what is left is mostly their queues. A smaller `kTimeInFlight` was not tried.

## Losing the leader

After D, the leader's machine lost its power during a further small night: 40 right answers, no lease lost, and five voters again within 5 s.
The next leader was then cut off silently, and **35 leases ended**. By the code, a node whose renewal had timed out returned to where it had last renewed, and that was now the old leader.
It now returns to its follower. In E the same fault ended no lease. No test in CI covers that.
