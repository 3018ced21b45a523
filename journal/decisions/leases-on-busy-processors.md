# Leases on busy processors

**300 nodes that all compute on four cores keep their leases, with no privilege, and so do 1,000 on 32. The limit is
now about one core for 300 nodes, little more than they need besides computing. Below that, leases still end.**

[Growing timeouts](control-at-scale.md#what-gave-way) had left `tests/test_busy_processors.py` failing. All figures
here are from a shared 32-core host at a load of 130 to 1,000, one run each. We read every thread's `schedstat`.

## Three causes

1. **etcd had no more claim to a core than any of 3,000 threads that load it.** Only root could put it ahead.
2. **Giving up cost more than the request.** A renewal on an open connection takes the node 0.1 ms and etcd 0.7 to 0.9. On
   a new one it took 4.0 to 4.3 ms and 3.1 to 3.5. And the member dropped the request on which the node had hung up.
3. **Nodes gave their leases up.** One whose reads no second member confirms stopped renewing, since it might
   be cut off. A busy ledger looks the same. This we found by reading the code.

## What we changed

- **Everything steps back from etcd** (`base/priority.h`). Anyone may lower a priority. Renewals and the watch for hangs add 9
  to their niceness, the node's services 15, planning 17 and computing 19. A child inherits its maker's, so each node keeps one
  sleeping thread at the first priority, to start etcd.
- **A late read or renewal is left to finish** (`etcd/switchboard.h`), and the next to that member waits for it. The lease
  is renewed even if nobody hears the answer. A thread also reads its socket before it looks at the clock.
- **Without a witness, renewals go through two members in turn.** A node that reaches only one still loses its lease.
- **Keys are parsed once.** A new connection now takes the node 3.0 ms.

## Measured

300 nodes were confined to four cores and given an endless job for 20 s, with etcd at niceness 0. Linux shares cores
between sessions first, so spinning processes in sessions of their own took a set part away.

| version | niceness of renewals, services | cores that the cluster got | leases lost |
|---|---|---|---|
| before | 0, 0 | about 1.1 | 59; the ledger restarted, and the submission took 89 s |
| priorities alone | 0, 9 | 2.2 | 0; 65 handshakes abandoned |
| and all but the keys | 0, 9 | 3.5 | 0 |
| the same | 0, 9 | 0.8 | 256 |
| all | 0, 9 | 1.0 | 97 |
| all | 6, 13 | 1.2 | 4 |
| all | 6, 13 | 1.05 | 117 |
| all | 9, 15 | 1.2 | 0; some gangs broke |
| **final** (`d587e2b1`) | **9, 15** | 1.1 | **0**; every member lost touch with its coordinator |
| final | 9, 15 | 0.9 | 20 |
| priorities alone; all but the keys | 0, 9 | under 0.5 (eight spinners; not measured) | 300; 298, before the job began |

The shares differ from run to run, so these show a direction, and no more. Apart from the keys, the changes were not
measured one by one. With the job running steadily, everything but computing took 0.8 of a core, over half of it in etcd.

**Our wrong guess was that renewals should come first.** Once they time out, 300 threads at etcd's priority make
handshakes: in 7 s they took 2.5 s of processor time, and the five members together 0.9 s. With 9 and 15 it was 0.5 to
0.8 s, against 3.3 to 3.5 s.

`slices` on 1,000 nodes told that they had 1,000 cores had lost 782 leases, and taken 55 s. Now it lost **none** and took
28.3 s, with two gangs broken, although etcd was at niceness 0 and the host was not quiet. That build (`d587e2b1`) also has
other work on the coordinator's traffic. Status took 1.3 s at the 99th percentile.

## The price

- A node's services now outweigh a computing thread 2.4 times, not 9 times. There is no more room in the range.
  **That may slow the night.** In six pairs of `night --small --seed 5` on 256 nodes, on the busy host, it took 30.7, 43.8, 31.3,
  25.1, 25.5 and 33.2 s, against 30.4, 30.8, 26.0, 22.3, 26.9 and 19.4 with the old niceness (0, 0, 5 and 10). Status at the
  99th percentile took 102 to 327 ms, against 57 to 147. On quiet hosts of 8 cores it [cost 0 to 2%](idle-cores.md#on-8-cores). We tried 6, 9, 14 and 19, which has the old
  ratio, once: at a load of 500 the test had not ended when we stopped it after 80 s.
- Where nodes share a session or a control group with other programs, those now come first. `harrow up` and the
  systemd unit give them their own.
- After a cut link heals, a request that was left on it can hold up the next to that member for up to 8 s.

| only reasoned about | why not |
|---|---|
| A session for etcd | It would leave its node's process group, through which both are paused or killed together. |
| `SCHED_IDLE` for computing | It would widen the range, but every packet would interrupt the computing again. |
| The leader's node renews all leases while its etcd starves | The only way to go far below a core. But dead nodes would be kept too, on just the hosts where the 60 s have least slack. |
| A node takes its old place again after its lease has ended | Its roles and gangs have been given away by then. |

## Waiting in the file system

The test of 300 nodes on four cores later failed in two of four runs of the whole suite, and in 6 of 32 runs made four at a time. We first blamed other load, and then a slow disk, but heavy writing did not
bring it on. The logs showed that no renewal was late: nodes withdrew because their computing thread had "waited for a disk for 15 s", early in the job, when all fetch its files. We inferred that they queued for a lock
of the file system, and had a member step back only after it has fetched its inputs. Then 20 of 20 runs passed.

**But the files were not the cause.** We then sampled the kernel's stack of every thread in uninterruptible sleep, three times a second. With the old priorities, 225 of 232 samples in one run were in `shmem_fallocate`,
for up to 4.6 s. Each node reserved room for [the table of seats](idle-cores.md) when it first computed, and all nodes of a host share that one file and its lock. Each holder waited for a core
while the rest waited for the lock. The higher priority had only shortened that queue, to 0.8 s. Now only the process that finds the file empty reserves its room. One more run, on a host at a load of 130, then showed no thread there, and none in any such sleep for over 1.5 s.

We left restores, sums and scratch files at the lowest priority. They lie in each node's own folder, and no such call was seen waiting in two samples running. Handing each to another thread
would cost two switches a call, and would hide a slow disk from [the watch for hangs](hangs.md), which looks at the thread that computes.
