# The night on 16, 32 and 64 machines

**At 64 machines each gave 94% of the jobs per hour that it gave at 16; the aim was 80%. With 1,000 nodes on the 64 the
ledger collapsed. After a fix it came through the loss of two machines, but that run was not seen to its end.**
[Later runs](../decisions/ledger-under-load.md) found what loaded it, and gave 160 right answers of 160.

Commit 323df50 ran on two-core virtual machines (AMD EPYC) whose links are tunnels on the same cores. Each had eight nodes of 64 MiB, so
that tensors stay many times a node's memory. The three clusters ran side by side, once each, with clients of their own:

    bench/run night --seed 301 --times 1|2|4 --address ...

| machines | nodes | right | s | jobs an hour | a machine | of the zgemm limit | turnaround, median / p95, s | sent, GB | status p99, ms | peak, MiB |
|---|---|---|---|---|---|---|---|---|---|---|
| 16 | 128 | 40 of 40 | 413 | 349 | 21.8 | 13.9% | 92 / 386 | 727 | 506 | 55.5 |
| 32 | 256 | 80 of 80 | 455 | 633 | 19.8 | 12.5% | 96 / 270 | 1,502 | 590 | 55.5 |
| 64 | 512 | 160 of 160 | 440 | 1,309 | 20.5 | 12.9% | 174 / 331 | 3,118 | 830 | 59.2 |

Another process on each machine read every node's memory about every 10 ms. No node was killed, and no gang broke. The largest
error was 3e-14. Machines differ by up to a factor of two, so 32 against 64 means nothing.

- **The links set the pace.** In mid-night the median machine spent 18 to 24% of its cores in user code and 36 to 40% in the
  kernel, and idled for 28 to 38%. Members waited for 74 to 80% of their time.
- **The allocator spreads each gang over all hosts,** so nearly every byte crosses a link. Packing gangs by host was not tried.
- **The widest job runs late, and nearly alone.** `lattice-00` needs about 120 nodes. It took a third of the night on 16
  machines, and the last 40% on 32, where its two copies ran one after the other.

## 1,000 nodes

The same 160 jobs on the 64 machines, with 15 or 16 nodes each. Two machines, one of them a voter's, were destroyed
about 150 s into the night. Their nodes' logs and peaks of memory went with them.

| | 323df50 | with c1aab5c, and TLS |
|---|---|---|
| leases lost before the two machines | about 400 | 8 |
| leases lost in all | about 1,600, and no end | 511; none later than 80 s after the loss |
| jobs accepted, as the surviving logs show | 44 | 152 |
| right answers, when we stopped it | 19, after about 290 s | 102, after 380 s |
| wrong answers | 0 | 0 |
| clients that gave up | 5 | 0 |
| peak of memory, MiB | 53.9 | 58.7 |

**The first run collapsed by itself,** about 80 s in. Each voter shared its two cores and its link with 16 computing nodes.
A read that takes over 1.2 s is given up. That closes its TLS connection and ends the node's watch, whose renewal takes more reads
and more handshakes. etcd then spent a whole core on requests whose callers had gone: its log shows up to 100 abandoned
handshakes a second. The retries kept it so for the three minutes that we waited. On 512 nodes there were 88 such failed calls within
two seconds, and it recovered.

| option | |
|---|---|
| longer timeouts for everyone | A small cluster would take longer to get past a hung voter, for nothing. Only reasoned about. |
| **timeouts and random pauses that grow with the number of nodes** | Nothing changes below 400 nodes. |
| no computing on the voters' hosts | Probably the better cure, where there are hosts to spare. Not tried. |

**The second run is no pass.** It was stopped for want of time with 58 jobs unanswered. Half the nodes lost their leases
after the two machines went, 86 gangs broke, and a client that listed nodes and jobs every 5 s mostly timed out or got 503. We did not check
that jobs resumed within 60 s. It also differed from the first in more than the fix: it had TLS, under which the survey of rates failed
(mended in 57e9c02), so its plans were made with the nominal rates.
