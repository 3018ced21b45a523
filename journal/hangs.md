# A node that hangs in one thread

**The problem.** A member's reports and its node's lease each have a thread of their own, so they say nothing
about the work. With the compute thread held by ptrace, a job stood still for as long as we held it, 80 s. So it did
with the store's disk hung, and with a coordinator's and the allocator's loops stopped. The rule for a stalled gang
needs *all* members to be waiting, and the one that hangs is not.

| option (the losers were only reasoned about) | |
|---|---|
| A deadline on each step | A production step is long, and a thread at load 400 is starved. Any deadline inside 60 s hits healthy gangs. |
| Count tiles and bytes, and report whom each member waits for | A count also stops in a starved thread, and in one large zgemm. It covers gangs alone: offices, holders and acceptance would each need their own rule. A member that is left out stays live, and stalls the next job. |
| Exit on a hang | A process that waits for a disk may not die, and nobody restarts a node. A disk that hiccups would end every node on it for good. |
| **Ask the kernel about each thread, and give up the lease** | Kept. A hang becomes an absence, which every role already survives. [The rules](../docs/node.md#hangs). |

The kernel knows what a counter cannot: whether a thread that is not running *could* run. Its state and its
processor clock cover every thread, with no code in the kernels. Two things it cannot tell. A deadlock looks like
idleness, so threads that others depend on declare a duty, and their long waits. And a slow disk looks like a
fast one with much to write, so files move in pieces of 4 MiB, which are counted.

## Slow disks, where we guessed wrong twice

At first a thread had to be stuck at ten looks in a row, and any wait for a peer counted as progress. With 0.5 s added to each
call on its disk, a member held a gang for 35 s before its first step, unnoticed. Now only a step or bytes count, and
a look that finds the thread elsewhere takes back one look, not all.

With 0.1 s a call, a member was not found hung either, and one job's assembly stood for 81 s. We did not raise
the floor. A node cannot tell its own bad disk from a disk that a hundred nodes share, and if they all withdrew at
each checkpoint, no job would ever finish. The coordinator can compare. So between 280 kB/s and 18 MB/s a member only
says that its disk crawls, and the coordinator leaves it out unless more than two have said so.

A first version also named the first hung thread that it found. That was often the compute thread, asleep on a lock
behind the one that waited for the disk.

## Figures

The host was busy throughout, at loads of 60 to 480 on 32 cores.

| | without | with |
|---|---|---|
| Compute and gang threads stopped, on two members | over 60 s | 14 to 17 s to resume |
| A coordinator's and the allocator's threads stopped | over 60 s | 16 to 19 s |
| A member's store hung | over 60 s | 16 to 17 s |
| Simulated schedules with a lasting hang that break a check | 74 of 200 | 0 of 2,000 |

Looking costs each node 0.03% of a core. On 200 nodes that shared one disk, 24 jobs with a checkpoint every second
brought no false alarm, at a load of 164, nor again at 348.

## What it does not see

- A compute thread that spins for ever. Only a bug does that, and it would do so on the next node too.
- A deadlock among threads that are not on duty, such as the watches on the ledger, until one on duty joins it.
- Anything, where `/proc/self/task` is hidden.
- A disk that is slow but lets a step through every 15 s. The job then advances, slowly.

If a shared disk stalls for 15 s, all of its nodes withdraw. Their jobs go back to their checkpoints.
