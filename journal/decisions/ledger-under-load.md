# The ledger under 1,000 busy nodes

**With two machines destroyed at peak load, [the fourfold night](#the-fourfold-night) on 1,000 nodes gave 160 right answers of 160,
three times. No healthy node lost its lease, and every struck job resumed within 40 s. But gangs still break on sound machines: 9 in the second run, and 23 in the third.**

1,000 nodes of 64 MiB ran on 64 two-core virtual machines, with TLS, whose links are tunnels on the same cores. Machines
differ in speed by up to a factor of two. [Two earlier runs](../measurements/night-on-machines.md#1000-nodes) had failed. The first three here
were made once each, with `bench/run night --seed 301`, and each followed a change of the code. Leases are counted in the logs
of the machines that survived.

| | A: growing timeouts alone | B: changes 1 to 4 | C: changes 1 to 6 |
|---|---|---|---|
| jobs | 160 | 160 | **80**, for want of time |
| machines destroyed | none: it failed first | the leader's and another | a follower's and another |
| nodes busy at that moment | | 918 | 917 |
| healthy leases lost at the start | 0 | **442** | 0 |
| healthy leases lost in the night | **265** in 45 s | 0 | 0 |
| right answers | 2, when stopped after 130 s | 82, when stopped after 320 s | **80 of 80**, in 478 s; largest error 2e-14 |
| lists of nodes or jobs that failed, asked every 5 s | 15 of 46, from 45 s on | one 503 and one 429 | none of 166; the slowest took 6.4 s |
| peak of memory, MiB | | 55.8 | 58.9 |

## What loaded it

We read each member's metrics and its machine's processor times every 15 s, and the keys in etcd's log of slow requests.

- **The volume was small.** In A the leader fell behind at about 250 requests a second, and 400 of the 500 renewals. It got
  0.5 to 0.9 of a core; the nodes beside it, the tunnel and the kernel had the rest, although etcd runs at niceness −10.
- **Lookups of live nodes** were 5,700 of about 7,900 keys in its slow requests. Each member of a gang that resumes asked about every holder of
  the checkpoint, and gangs had up to 256 members. If holders were missing, each member then read the list of all nodes.
- **Collection** was about 1,200 of them: each node asks about each job of which it holds a file.
- **Watches begun again** after timeouts were 565.

We had expected the followers to be idle. In fact over half of the nodes had moved to them during the start, and never come
back. That showed that a renewal which a follower passes on costs the leader less than one that it serves itself.

## The changes

1. **Followers serve the nodes,** from 400 nodes on. The leader then used 0.3 to 0.5 of a core. It costs more in all, so
   a cluster on one host stays with the leader. A renewal that a follower fails goes to the leader next.
2. **No work on the voters' hosts,** from 600 nodes on, if they have at most an eighth of the nodes, and half of the rest hold
   any job in the queue. Here that costs 8% of the nodes. Nodes already lent beside a new voter are not recalled.
3. **Members do not ask the ledger about their own gang,** and ask about missing holders by name.
4. **A node's rounds of collection** are 30 ms apart for each node of the cluster. So files linger up to 30 s longer on 1,000.
5. **A crowd takes turns to register.** In B all 1,000 came at once, and their first leases ended before they could be renewed.
   Now a node whose read is slow waits for up to 15 s, at most three times. All were ready, with rates measured, after 64 s (A: 42, B: 55).
6. **Routines slow down with the cluster's size,** up to three times: commits of mere progress, the second look for a
   waiting client, and the check of checkpoints. In B, 60 running jobs kept followers at 0.85 to 1.07 of a core.

They were not measured one by one. No answer comes from a cache: every read is still linearizable, and confirmed by a second member.

| only reasoned about | why not |
|---|---|
| Longer leases in a large cluster | The first nodes get theirs before the size is known, and every silent death would be found later. |
| Renewals straight to the leader, all else to followers | 500 a second would take most of its core, and an idle node would not notice that its watch's member had died. |
| gRPC instead of the JSON gateway | Perhaps the largest saving, but a new client and a new dependency. |

In C two followers used 0.74 to 0.93 of a core, status took 3.1 s at the 99th percentile, and
[13 gangs broke on sound machines](busy-members.md). We did not measure when each job resumed.

## Fewer calls

We then counted every node's calls by their first key, on one busy host. Each read is two requests, since a second member confirms it.

7. **A waiting client keeps to one node.** Every 4 s it had gone to another, which read the job several times and opened a watch, with its
   own handshake: 229 watches for 20 jobs. The node now also skips the read that follows the request's own, unless some job has ended
   in between. After half a minute the client's period grows, up to 12 s.
8. **A round of collection is one read** for 32 jobs, not one for each. Checkpoints are asked about later in a large cluster.
9. **A submission reads the census.** It had gone back to reading every node's record.
10. **A member that has a job's inputs** does not look up their holders.
11. **A waiting job's reason no longer counts nodes.** It had called only those that may be lent "live", and each
    node that came or went changed every waiting job's loan.

A burst of 700 tiny jobs on 64 nodes, run once each, made 24,659 calls before and 20,565 after. Those of collection fell from 4,753
to 455. We have no such pair for a night, since the host's load made one run twice as long as the other. A measurement of
690 waiting clients did not finish in the time that we gave it. Dropping the second member's confirmation would halve the reads, but it
guards against a damaged member, so it stays. [A third has since been added](../bugs/N640-two-damaged-voters-witness-each-other.md).

## The fourfold night

Each run was made once, on its own 64 machines. All also have the changes to [summonses](busy-members.md) and to
[priorities](leases-on-busy-processors.md). The destroyed machines' logs and peaks of memory went with them.

| | D: d587e2b1 | E: bf7e34c5, which splits gates | F: 173d5f5f |
|---|---|---|---|
| machines destroyed, within 1 s | the leader's and another | the allocator's and another | the leader's, which was the allocator's, and another |
| measured at the start: GFlop/s a core; a link, MB/s | 126; 111 | 89; 83 | 88; 78 |
| nodes busy; jobs running, queued | 887; 45, 80 | 916; 45, 71 | 915; 62, 57 |
| right answers; largest error | **160 of 160**; 3e-14 | **160 of 160**; 3e-14 | **160 of 160**; 3e-14 |
| seconds; jobs an hour | 528; 1,091 | 869; 663 | 786; 733 |
| first and 150th job accepted, s | 18, 164 | 135, 278 | 3, 66 |
| healthy leases lost | 0 | 0 | 0 |
| jobs struck | 15 | 14 | 12 |
| from the loss to resuming, median and worst, s | 14, 40 | 16, 21 | 18, 30 |
| the same at most, as a client saw it every 3 s | 19, 41 | 18, 24 | 19, 33 |
| gangs broken by a silent member on a sound machine | 0 | **9** | **19**, and 4 stalled |
| status with failing over: median, p99, worst, ms | 55, 3,048, 7,282 | 81, 634, 7,189 | 76, 626, 3,157 |
| status from surviving nodes alone, ms | 63, 784, 2,645 | 89, 1,059, 6,289; 5 of 2,092 failed | 85, 1,082, 6,023; 3 of 2,217 failed |
| most that a follower used, of a core | 0.79 | 0.98 | 0.84, the new voter not sampled |
| peak of memory, MiB | 58.1 | 56.9 | 60.0 |

- **E was much slower,** mostly through [its machines and its client](#was-e-a-regression).
- **The 40 s in D** were a job that waited 24 s for its turn at 74 nodes in the full cluster.
- **The 3 s in D** match the client's timeout on dead nodes. In E it [avoided their hosts](client-failover.md).
- **Four of the nine gangs** were one job's. Its coordinator, on a saturated machine, had 256 members that reported each second, since
  no one gang had over 128. The interval now goes by the job's nodes.
- **Three had their coordinator on the new voter's machine,** where etcd comes first. That should have had no new work, but an ended job's nodes
  passed to the next. We changed that, but see F.
- **Two, of 147 and 54 nodes, are unexplained.** All nine gangs' ranges went on within 20 s of the break. A tenth gang broke because the
  checkpoint that it was reading had just been superseded.

### F, with a paused machine too

65 s after the loss, a machine with 15 nodes was paused for 70 s, while about 900 nodes were busy. It struck 15 jobs. They resumed after
14 s at the median and 29 s at worst (31 s as the client saw it). Its nodes were all counted alive again within 9 s of waking.

**23 gangs broke on sound machines, and that is not fixed.** Each job went on within 36 s of a break.

- **Twelve were of the widest job,** whose gang has 147 nodes: three of its four copies, one of them six times. That copy went back
  to step 0 twice, and ended the night. Its coordinator was on the machine that had been paused; the other two's were not.
  Each time a member "stopped answering".
- **Six had their coordinator on the new voter's machine.** The fix after E was not enough: that machine began to coordinate seven more jobs.
- One had 256 nodes and had not begun. Four, of 3 to 13 nodes, were taken for stalled.
- In 18 of the 19 silences the coordinator's machine was at most 8% idle, and the hypervisor took about a fifth of its time. The blamed
  member's was up to 45% idle. So we suspect the coordinator again, but have not shown it.

Such breaks numbered 0, 9 and 23 in D, E and F. Only D had fast machines, so these runs cannot tell slow machines from worse code.

## Was E a regression?

Probably not of that size. Between D and E we had changed the gangs' transport, the places of checkpoints and the search for crawling members.

- **E's machines were slower.** At the start its nodes measured 89 GFlop/s a core against D's 126, and links of 83 MB/s against 111.
  The lattices, the deep circuits and the chains together sent the same bytes, within 1%. Checkpoints go by the clock, so E wrote half as much again.
- **117 s were the client's.** Its 160 threads packed their networks at once, and fought over the interpreter's lock. More cores
  would not have helped: it had eight. [They now take turns](python-client.md#threads-take-turns-to-pack), and F's first job came after 3 s.

We then ran 14 of the night's jobs four times on the same 16 two-core machines, with 250 nodes and whole tensors. All answers were right.

| in this order | d587e2b1 | 29dcdf40 | d587e2b1 | 29dcdf40 |
|---|---|---|---|---|
| seconds | 175 | 182 | 188 | 208 |
| processor seconds of the 16 machines | 3,576 | 3,688 | 3,478 | 3,911 |
| sent; in checkpoints, GB | 171; 18 | 180; 17 | 178; 16 | 167; 23 |
| measured at the start: GFlop/s a core; a link, MB/s | 94; 81 | 84; 103 | 86; 85 | 83; 76 |
| gangs broken | 0 | 0 | 18 | 0 |

The newer code was slower in both pairs, by 4% and 11%. But each run was slower than the one before, and one version differs from itself
by 7 and 14%. So **a loss of up to about a tenth is not ruled out**; we should have reversed the second pair. The 18 gangs were single nodes of one job,
given up before their first step by a coordinator on a voter's machine. We know of no change since then that would prevent it.

## What remains

- Wide gangs break on saturated machines, and a new voter's machine still gets work. The two fixes that followed E cured neither.
  A later review found one cause of the second: a node that a running job gave back was lent again in the same round, and so never left the loans.
  That is fixed, and a test of the allocator shows it, but no run on machines has been made since.
- Status takes about 1 s at the 99th percentile, and 4 to 6 s for some ten seconds after a follower's machine is lost.
- A follower can still reach a whole core. We have not lost two voters' machines at once.
- While the cluster of E was idle, the steward's audit left members out ten times, for a revision that had been compacted.

## The status page

The replies of `/v1/health`, `/v1/nodes` (583 kB) and `/v1/jobs` were saved a minute after the loss in B, and the page was
drawn from them in Chromium, without an error of a script. It showed 968 of 1,000 nodes alive, the two dead machines as
two rows, the four idle hosts of voters, and 60 running, 72 waiting and 26 ended jobs. It was not opened on the live cluster.
