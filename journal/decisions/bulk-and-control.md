# Bulk data must not starve control

**Chosen: every sender of bulk data keeps only 50 ms of its own measured rate in flight** (`src/wire/pacing/`). Besides, a member
whose peers hear from it gets 20 s more to report, and a job whose gangs keep breaking says so.

## The problem

A norm of 2.47 TB on 100 machines lost all its work when a healthy member "stopped answering". We reproduced that on 24 two-core
virtual machines with `--memory 6GiB --threads 2`, a norm of 15 × 20, and links capped at 400 Mbit/s after the survey of rates.
A node that large had a send buffer of 4 MiB for each of its 23 peers, and an exchange fills them all at once. That is 1.9 s of
traffic. Reports to the coordinator, leases and the ledger's votes use the same link, with timeouts of 1 to 2.5 s.

We expected a long queue. On these machines the queue holds only about 0.1 s, and then drops packets. BBR, their congestion control,
does not slow down for drops, so a report or a new connection lost its packet again and again, and TCP doubled its wait each time.
With a deep queue and Reno, which is what the test in CI has, the same buffers give the long delay instead. One bound cures both.

## The options

| option | |
|---|---|
| Longer timeouts | They hide a queue but not repeated drops, and every real failure is found later. Not built. |
| Small fixed buffers | 128 KiB cures this case. But a link carries one buffer in a round trip, so two machines 0.2 ms apart would stop at 0.65 GB/s. |
| Buffers from the survey's rate | It is up to 15 minutes old. In the reproduction it is ten times too high. Not built. |
| Marking bulk packets as low in priority | It needs switches that are configured for it, and we could not test it. Not built. |
| Reports inside the gang's own links | They would wait behind unread tensors, and leases and votes would still starve. Not built. |
| **Buffers from the rate that TCP is delivering now** | Four times a second, each link's buffer is set to its rate times 50 ms. `send_windows.h` explains the rule. |

The rule covers a gang's links, uploads of shards and blobs, and files that a node serves. Loopback is left alone.

## What it gave

Each row is one run of the reproduction. The times are those of opening a TCP connection to a voter, about three times a second, on eight of the machines.

| | watched for | gangs broken | voters removed | MB/s sent during an exchange, of 50 | connecting: 90th percentile, worst |
|---|---|---|---|---|---|
| before | 150 s | 4 | 1 | 40 to 65, with the repeats | 0.15 s, over 10 s |
| 100 ms in flight | 300 s | 0 | 0 | 49 to 50 | 0.10 s, 1.1 s |
| **50 ms in flight**, and a checkpoint every 2 minutes | 360 s | 0 | 0 | 48 to 50 | 0.07 s, 2.1 s |

The worst times are still one or two lost packets: the cap on these machines drops about one in 1,500 of them.

On the same machines with no cap, `strip --small` on nodes of 512 MiB took 7.2 s before (6.6 to 8.5) and 7.0 s after (6.9 to 8.0), in six runs each.

In `tests/faults/test_slow_links.py`, seven nodes have links of 2 MB/s with deep queues. Before the change a gang broke and a voter was removed.

## Wrong guesses

- **100 ms was too much.** It is just what these machines' queues hold, so 0.45% of the packets were still dropped, and the round trip never
  grew enough to show the congestion. Lost packets now count as congestion too, and the time is halved.
- **The kernel's least round trip is no measure of distance.** It forgets after five minutes, and then reports the standing queue. Since the
  window allows for distance, the queue would have fed itself. Each sender now keeps its own minimum.
- **Forgetting a rate with a half-life** was the first design. After a link became ten times slower it would have kept a long queue for
  7 s, and after a long spell of computing it would have begun from nothing. Round trips tell the two cases apart.
- **A repeated packet was taken for a lost one,** and a quiet spell for a slow link. [That cost 6 to 9%](../measurements/overlap.md#small-nodes) on sound links.

## Silent members

Each report now lists the peers from which bytes have come since the last one. A member that is on such a list is alive and working, so its own
silence counts only after 25 s, not 5. The member likewise stays with its gang for longer. The grace has an end because no checkpoint counts without
every member's report, and because a job must resume within 60 s when only the link to the coordinator is cut.

A gang used to count as stalled when no *message* had completed for 8 s. Many large messages that share a slow link can all take longer than that, so now any byte counts.

## 1,000 nodes on 64 machines, again

In [earlier runs](ledger-under-load.md#the-fourfold-night) of the fourfold night, 9 and 23 gangs had broken on sound machines, most because a member of a wide gang
"stopped answering". We ran it once more with the changes above, on 64 two-core virtual machines, with no fault injected. Members now log a report
that fails, and coordinators say how many others were silent. All 160 answers were right to 3e-14, in 746 s. No lease was lost and no voter removed.
**Twenty gangs still broke, but none for the old reason:**

| gangs | what the logs show | what followed |
|---|---|---|
| 0 | The coordinator of a wide gang failed to answer dozens of members within 4 s, on three occasions, even those on its own machine. Its port held 161 connections, all the TLS sessions that a node of 64 MiB keeps, so further members' reports are handshakes, on a machine with no idle core. We take this for the old cause. | Its members heard each other, and the gang went on. |
| 14 | Within the same second, reports failed between five unrelated pairs of machines, and gangs stalled for about 10 s. We take it for a fault of the tunnels between the machines. | Nothing: a link that is cut for 10 s should break its gang. |
| 4 | Gangs of 16 stalled, at different times, three of them a few steps before a multiple of 1,000. We take them for fat jobs. | See below. |
| 1 | One summons timed out, and the member was given up after 4 s, although silence may last 10. | A summons that only times out is now sent again, if others have come. |
| 1 | A gang of 147 did not form in time. | Unexplained. |

**The stalls.** A multiply posts its sends at once, and a peer may not read them for a long time. The kernel's counters showed full receivers dropping packets
for which they had advertised room, about one a second on each machine, and we saw a sender with an open window still waiting out a doubled timeout. The longer
a stream goes unread, the longer that wait. Bounding the window below the buffer (`TCP_WINDOW_CLAMP`) did not help, since the kernel overrides it.
A gang's streams now cap the wait at 3 s. That needs Linux 6.15. We reproduced the fault with bare sockets, left unread for 8 s, across a tunnel with
packets of 60,000 bytes on one host. In six reads of sixteen the bytes came 6.2 to 7.6 s late; with the cap, those six came 1.4 to 1.9 s late. Neither loopback nor a
`veth` pair showed it. A gather, too, now posts its receives before it computes.

## And once more

At 90ec151, with those changes, the same night ran once on 64 such machines, with no fault injected. Every job was now checked by a second run.
All 160 answers were right to 8e-14, in 1,042 s, on links of 64 MB/s by the survey. No lease was lost and no voter removed.
**No gang stalled, and no member was taken for silent. Three gangs broke, where twenty had:**

| gangs | what the logs show | the cost |
|---|---|---|
| 1 | Two of 37 members could not reach each other while their gang formed, in the first minute. See below. | 15 s |
| 2 | A gang that was making way saved a last checkpoint just as its successor began to read the one before, which was then removed. Mended below. | about 1 s each |

**The removed checkpoints** were of the work that all slices share. One gang saves those, and every new gang of the job starts from the latest, so a newer one could supersede it under a reader.
Only a duplicate had been protected from that, by throwing the *newer* checkpoint away. Now the newer one always counts, and the older keeps its shards until every member of every gang that starts
from it has moved on. The collector likewise spares a job's shards while one of its gangs is behind its checkpoint. `coordinator.test.cc` has that order of events.

**The gang that did not form** is still not explained for certain. Its message named only the first pair without a link, which was rank 0 and one other member. That is also what one member that joins
nobody would give. That member went on reporting, and on its machine another node took 21 s to plan a job. So it was probably waiting for memory that it had lent to its own planner, which was starved of the cores.
The message now counts the pairs, and a member logs such a wait. The run was not repeated.
