# Copying once within a host

The kernel took 22% of the night's processor time, and checksums 3%. TCP on loopback zeroes a page for each 4 KiB, copies twice, and our seal reads every byte twice more.

## The options

| | |
|---|---|
| The sender writes, with `process_vm_writev` | The cheapest in a prototype, at 0.11 CPU s a GB, since its source is in cache. But a sender that is paused just before the call writes later, into whatever is there by then. Nothing lets the receiver take back the permission, short of giving up those addresses for good, and a process id may even have passed to another node. It also gains only when the receive is posted first. Not built. |
| Pools in shared memory, read in place | No copy at all. But every page that a peer touches counts in its own `RssShmem`, so the cap would not hold, and shared memory gets no huge pages by default. Not built. |
| A ring in shared memory for each link | Two copies, and 511 rings do not fit into 64 MiB. Not built. |
| **The receiver reads, with `process_vm_readv`** | Chosen. A stale member can harm nobody. |

**What changed while it was read is never accepted.** The last stretch of each read is a random word in the sender's memory, which the sender erases before it lets go of a buffer.
The kernel finds the process once for each call, so the same word also defeats a reused process id. That replaces both checksums.

**Offers and their answers go through one pipe for each member.** On TCP they would cost about as much as the copy of a 128 KiB message. A board in shared memory would need no system call,
but a page of the cap for each peer, and a futex, on which a member cannot sleep together with its sockets. (Both reasoned.)

**A partition still cuts the link.** A timer for each of a wide gang's links would be dear. So only a link that is in use sends a byte on its connection, once a second, and later offers wait for that byte.

Where a process may not read another of its user, as under Ubuntu's `ptrace_scope` of 1, the handshake finds that out and the link stays TCP.
A node could open itself to every process of its user with `PR_SET_PTRACER`, but it holds the cluster's secret, and that is the operator's choice.

## What it gains

The engine alone (`execute_executor_perf`), on a lattice of `night --small`: 32 members on four cores of a Zen 5, 5.5 GB sent. The machine was shared and crowded, and first touches of memory varied
from 0.1 to 3 s between runs. So these are `perf`'s samples by function, in CPU seconds, from three alternating runs. The computing took about 10 s in each.

| | the kernel, less first touches | checksums |
|---|---|---|
| TCP on loopback, as it was | 3.3, 3.1, 3.5 | 0.4, 0.4, 0.5 |
| **copying once** | 1.9, 1.7, 1.8 | none |

So a byte costs half of what it did, and the job 1.16 times less processor time.

On a cluster of 48, `strip --small` sent 33 GB. Its computing threads spent 24 s in the kernel, against 31 s and 9 s in the cipher with `--tcp-only`. Both include their checkpoints.
**The whole night was not timed for this change alone.** In one with it, on 32 quiet cores of a Zen 3, the kernel's copies took 3.1% of the cores, and zeroing pages 0.4%.

## The roofline

A core copies about 10 GB/s from memory, so one copy is 0.10 CPU s a GB. The copy itself ran at just that, and the whole system call at 0.16.
Sleeping and waking add about 0.04. A member is woken by every note, even an offer for which it has no room yet: that is what is left to try.
`SCHED_BATCH` for the computing threads took the switches from 28,000 to 17,000, but the kernel's time down by only 0.1 s, under 1% of the job. We left it.

In `wire_transport_perf`, where everything is in cache and each round waits for all, the two ways cost the same, 0.51 CPU s a GB. We had expected a gain there too.

## Fresh pages

Zeroing was 4% of the night, and the pool was suspected. But a member maps its pool once for each gang, in huge pages, and never gives any back meanwhile. The profile has two other causes.

- TCP's pages: 0.06 CPU s for each GB sent. These are gone within a host.
- The virtual machine. It returns free pages to its host, and then the first touch costs up to 2 s a GB, and not 0.07. The page cache of checkpoints pays that too.

First touches averaged 1 s a GB here, which is 40 ms for each member of each gang. At a guess of five gangs for each node, that is 3% of a night, on such a machine only: the Zen 3 spent 0.4%.

**Keeping the pool from one gang to the next would save most of that, and is not built.** The kept pages must go whenever planning, a survey or an assembly borrows the gang's memory.
They must shrink before the next plan is decoded, whose size is not known until then, or the cap could be passed. And a node would hold more than its next job's bound as that job begins,
which `tests/test_memory_bound.py` forbids. Keeping them only for a moment gains little, since pages that were just freed are cheap anyway.
