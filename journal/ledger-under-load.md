# The ledger under 1,000 busy nodes

**With two machines destroyed at peak load, a double night on 1,000 nodes gave 80 right answers of 80, and no healthy
node lost its lease. The fourfold night, which had failed, has not been seen to its end.**

1,000 nodes of 64 MiB ran on 64 two-core virtual machines, with TLS, whose links are tunnels on the same cores. Machines
differ in speed by up to a factor of two. [Two earlier runs](night-on-machines.md#1000-nodes) had failed. These three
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

## What remains

- **There is little room.** In C, with 43 jobs running, two followers that we sampled used 0.74 to 0.93 of a core.
- The final code has not run the 160 jobs, nor lost two voters' machines at once.
- **Status is slow at the tail.** In C, 2,223 requests took 66 ms at the median, 3.1 s at the 99th percentile and 8.6 s at worst.
  They go to random nodes, and include failing over from the dead ones.
- **Busy processors still break gangs.** In C, 13 gangs of 39 to 256 nodes broke because a node on a sound machine "stopped answering".
  One more, formed after the loss, was found stalled 57 s after it. We did not look for the causes.
- **We did not measure when each job resumed.** All that ran at the loss had passed their earlier step, or ended,
  within 62 s, as seen every 6 s.
- A waiting job's reason counts only the nodes that may be lent as "live": 902, where 968 were.

## The status page

The replies of `/v1/health`, `/v1/nodes` (583 kB) and `/v1/jobs` were saved a minute after the loss in B, and the page was
drawn from them in Chromium, without an error of a script. It showed 968 of 1,000 nodes alive, the two dead machines as
two rows, the four idle hosts of voters, and 60 running, 72 waiting and 26 ended jobs. It was not opened on the live cluster.
