# Control on 1,000 nodes

*Quiet* figures are from 32 AMD EPYC cores running nothing else, at `272238c`. *Busy* ones are from a shared
32-core host, at a load of 30 to 400. Options without figures were only reasoned about.

## The targets (quiet)

| `bench/run slices --seed S`, seconds | 61 | 62 | 63 |
|---|---|---|---|
| `--nodes 32` | 18.40 | 15.47 | 14.92 |
| on 1,000 nodes | 22.55 | 20.60 | 18.93 |
| ratio (the target is 1.3) | 1.23 | **1.33** | 1.27 |
| ratio of the flops done | 1.21 | 1.42 | 1.30 |
| 1,000 nodes ready after | 9.1 | 7.1 | 7.3 |
| status at the 99th percentile, ms | 113 | 102 | 102 |

With five nodes killed, seed 62 took 21.98 s, and its error was the same 1.1e-14.

We expected to find control in that ratio, and found the plan: all of the difference is flops. The order search
charged slice-invariant work 1,000 times, though only a few dozen nodes of one host are put to work. It now counts
the nodes that have cores. Slicing then cost 1.15 to 1.4 times the flops, against 1.55 to 1.62 (busy, three seeds each,
unequal budgets). The search's luck is larger than that, and **the table has not been measured again**.

## At rest

`bench/run idle` gave 1.50 cores (quiet): 0.59 for the nodes and 0.91 for etcd. Before, it was 1.93 (busy): 0.92 and 1.01.

- Every node watches for its duties, and that watch ended every 30 s in case it had died silently. Each new one cost
  a TLS handshake and a scan. etcd now sends an empty message every 12 s, and a watch ends on silence.
- The watch for hangs read two files for each thread, and took 0.14 cores. An idle thread that has not run cannot
  have got stuck, so only its clock is read.
- Renewals, 500 a second, are left as they are. Rarer ones would leave a busy node fewer to miss.

A commit costs the five members about 25 ms (busy: 2.7 cores for about 100 a second), and each running job made
five a second. Mere progress is now written once a second, after a gang's first ten.

## A burst

`bench/run burst` submits 1,000 tiny jobs, and kills a voter and another node.

| on 1,000 nodes | |
|---|---|
| 200 clients, each submission reading the list of nodes twice (busy) | all right after 61 s |
| 1,000 clients, with the census in one record (busy, three runs) | **the ledger stalled**, after about 400 jobs in the two that were watched; all were stopped, one after 120 s |
| the same, with 16 passes (busy / quiet) | all right after 57 / 55 s, and no lease lost |

We guessed that the list of nodes was the danger, and removed it first. But a node's limit of one submission at a
time is no limit on 1,000 nodes. Reads timed out, each timeout cost a new handshake with the next member, and in the
end hardly a node reached the ledger. So one node hands out passes, from memory. A semaphore in the ledger would load what it
protects. A fixed rate would be wrong on most machines; passes that come back follow the ledger's own pace. If that node
dies, letting all pass would bring the stall back, so lots are drawn.

The queue has a limit because the allocator holds it in memory: its node peaked at 15 MiB with 2,017 jobs and
10 MiB with 1,000, against 5 or 6 for the others. The first default, 2,000, left too little beside a gang.

## What gave way

This is how it stood before [the nodes gave way to etcd](leases-on-busy-processors.md).

We told 1,000 nodes that their host of 32 cores had 1,000 (`--cores`), so that `slices` was given all of them at
once (quiet). The answer was right and no node withdrew, but **782 leases ended**, 497 gangs were formed again, and it took
55 s instead of 19. With true `--cores` the
allocator keeps most of a crowded host idle. Once, on the busy host at a load over 400, 1,000 nodes took 35 s to be ready and
lost 57 leases.

### The cause is not the computing

We guessed that computing threads starved the renewals, and read every thread's `schedstat` to see. With 300 nodes
confined to four shared cores, in five seconds the computing threads ran for 1.3 s, etcd for 2.6 s, and the nodes'
*other* threads for 7.8 s. etcd logged 3,900 abandoned TLS handshakes in half a minute. All members of a job turn to
the ledger in the same second, and need a new connection for it. A call that is given up after a second loses its
connection, moves the node to another member and ends its watch, which costs more handshakes and a scan. So the load
feeds itself. Renewals shared those connections, and waited on their thread behind the roster's and the witness's reads.

| remedy | |
|---|---|
| Timeouts that grow with the cluster's size | Kept, as the floor. They spare the first wasted round, but know nothing of a busy host. |
| Timeouts that grow with each timeout, and random pauses | Kept. A longer fixed one would slow every failover. |
| A thread and a connection for renewals alone | Kept. A node that reaches only one member now lets its lease end one failed check later. |
| Each node takes another follower as its witness | Kept; not measured by itself. All had taken the same one. |
| `SCHED_IDLE` for computing | Not tried: computing already got next to nothing. |
| The whole node behind etcd in niceness | Not tried then. It turned out to be the main remedy. |

One run each, side by side, of 200 nodes on four cores (`harrow up --cores 200`), at a load of about 130:

| | before | after |
|---|---|---|
| cores left for computing, in the first 15 s | 1.2 | 3.5 |
| handshakes abandoned | 1,177 | none seen |
| times that a node logged having lost the ledger | 126 | 0 |
| leases ended | 0 | 0 |

One run each of 1,000 nodes, all given an endless sliced job for 25 s, with etcd at the nodes' own niceness. The host
was at a load of 500, so the cluster got about 14 cores before and 7 after. "After" has the second and third remedies only.

| | before | after |
|---|---|---|
| handshakes abandoned, the start included | 19,996 | 6,265 |
| leases ended while starting / during the job | 16 / 0 | 0 / 0 |
| members replaced; restarts of the whole ledger, the start included | 2; 1 | none |

That none ended during the job "before" says little: the ledger was out of reach, and each election starts every lease afresh.
**It was better, and not cured.** Reads still timed out and gangs broke. With 300 nodes on four cores that other work shared,
three versions of the remedy lost leases (47, 205 and, in its final form at a load of 500, all 300). etcd's threads then
waited for a core 30 to 90 times as long as they ran: without privilege it has no more claim than a node's thread.

## A job's inputs

| option | |
|---|---|
| Ask a few random members first | All are summoned at once, so none has the file yet, and all fall back on the holders. |
| Send it over the gang's links | `slices` has gangs of one. |
| **A tree that the coordinator draws; a member waits for its relay** | No new route, and every copy is still checked against its digest. |

## Draining, and hosts that join

A drain is a field in the node's record, rewritten in place. A key of its own would have needed a new watch in the
allocator, the steward and the caretaker, which all follow the live nodes already. The price was that an incarnation
is now the key's creation, not its last change. The node itself is never told, so a dead one can be drained too.

Moving a coordinator at once would cost its gangs their work since the last checkpoint. So they are recalled first.

Copies and voters already avoided each other's hosts, but a gang of eight kept its checkpoints to itself, even if
it lay on one host. It now borrows other hosts' disks, from a sample of 64 nodes. Names sort by host, so a page of the
list is no sample; each node is listed again under its hashed name.

## Night after night

`bench/run rounds --nodes 12 --jobs 30` (busy; stopped by hand after 4,380 jobs), in MiB:

| round | second | ledger's database | its log | etcd's memory | all stores | largest node |
|---|---|---|---|---|---|---|
| 10 | 68 | 3.4 | 122 | 89 | 3.1 | 7.3 |
| 50 | 185 | 14.5 | 122 | 121 | 14.1 | 7.9 |
| 90 | 299 | 17.4 | 122 | 131 | 25.1 | 8.3 |
| 127 | 515 | 17.4 | 122 | 107 | 12.7 | 8.8 |
| 146 | 606 | 17.4 | 122 | 114 | 7.5 | 8.9 |

The database follows the busiest two minutes, and the stores the rate of jobs. **The largest node still grew**, by 0.6 MiB in the
last 1,700 jobs. To tell a leak from a heap that is settling, we ran six nodes and asked `malloc` for the bytes in use. Between the
1,000th job and the 2,700th, the four nodes that were idle at both moments changed by +0.2, −0.4, 0.0 and 0.0 MB, while their resident
memory rose by up to 0.8 MiB. So it is free space in the heap, and no leak was seen. A node's log is set aside at 16 MiB, and etcd's is emptied.

A database never shrinks by itself, and a new member copies the leader's file, free pages and all. So the steward
defragments it.

## What grows with the cluster

Control traffic is batched and thinned, so that neither a coordinator nor the ledger becomes a bottleneck.

- **Heartbeats.** A gang's first member reports four times a second, and the others once a second. In a job of over 128 nodes they report every 2 s.
- **Commits.** A coordinator commits up to 256 ranges and about 1 MiB of manifests in one transaction, five times a second. Mere progress is committed once a second, and as seldom as every 3 s beyond 300 nodes.
- **Inputs** are broadcast along a tree. Eight members fetch the plan and the leaves from their holders, and each then serves eight more. A member goes to the holders if its parent fails, or if no byte has come to any of its ancestors for 5 s.
- **The voters' hosts** get no work in a cluster of 600 nodes or more, if it can spare them (`allocator/voters_hosts.h`), so that etcd has their cores to itself.
  When a voter is replaced, the nodes beside the new one finish what they have, and are then lent no more. Only a node that still coordinates a job can be lent again meanwhile.
