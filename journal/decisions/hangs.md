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
| **Ask the kernel about each thread, and give up the lease** | Kept. A hang becomes an absence, which every role already survives. [The rules](../../docs/node.md#hangs). |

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

## A step between two slow calls

In soak seed 10302 a disk took 3 s a call, and its job made 54 steps in 92 s. The compute thread was at the disk nearly all of
that time, reading leaves. But each leaf ends an operation, each operation is a beat, and a beat cleared the thread's arrears.
We had asked "does it get anywhere?", which is the question for a hang. For a crawl it is "where does its time go?".
So beats no longer excuse a thread that computes. Its disk crawls once it has waited for it 12 s longer than it has done
anything else, starving included, unless the bytes that it moved account for that. The delay of one call no longer matters.

| option (the losers were only reasoned about) | |
|---|---|
| Time each call on a file | On an overloaded host that measures the wait for a core. |
| Let beats excuse no thread | The caretaker could then cost a gang a member, though no job waits for it. |
| Count only processor time in the thread's favour | A starved thread on a busy disk would drift into arrears. |

A slow *holder* had the same hole. Another is asked after a second of silence, and a slow disk is never silent: it trickles.
Now falling behind 4 MB/s counts as silence too, after a grace of 3 s (`store/transfer/lag.h`). That only brings in a rival, and
fails nothing. A reader of shards also remembers who was slow, since each of its reads is too short to reach the grace.

## Left out for another reason

`test_a_member_whose_disk_crawls_is_left_out` once found no word of the slow disk in the logs, which were lost. Repeating its
scenario at loads of 240 to 580 showed two ways to that. In both the member *is* left out.

1. A sum is written 16 KiB at a time, so at 0.1 s a call the disk was hung as well as crawling, and both were found at the same
   look, in 4 runs of 4. The report had to outrun the end of the lease. A crawl is now found two looks earlier.
2. Another gang ran the range again and won, and the slow node was given the assembly. It does not report to a new gang until
   its last work has ended, which the disk held up, so it "stopped answering": 2 runs of 4 at 0.3 s a call. We first made that
   work stop sooner, and still saw it in 2 runs of 3. Now the member says after 3 s that its disk is the cause: 0 runs of 4.

The case of 3 s a call then failed on a fresh Debian root, and in 4 of 90 repeats, with "stopped answering" again. We had the slow
disk log which thread it held, and once it was the HTTP server's event loop, asking the size of a file that it was to send. For
those 3 s the node answered nobody, and a summons timed out. Such replies are now begun on a transfer thread, which also
removes an upload that has timed out.

## A thread that spins

Processor time tells a spin from starvation, and the plan tells it from a long step. Each block gets 15 s, and about a thousand
times its predicted time. What lies between blocks gets as much for a pass over the pool, and moving 4 MiB of a file starts the count
again. We kept so wide a margin because subnormal numbers alone can cost a factor of a hundred or more (not measured here).

Simply withdrawing would let one job's bug take every node in turn, and a false alarm repeat for ever. So the member first tells
its coordinator, and the job fails at the third such member. The count is in the ledger, since the coordinator is often on the
node that withdraws. Trying again with a larger allowance was the alternative: it spares a job that is falsely accused, but a real bug then
costs a gang at each try, and a spinning thread cannot be ended.

The first test of this failed once: it had sent the thread into its loop in the middle of a wait for peers. The rule for a stalled gang
then left that member out first, in 14 s, as it did in 2 runs of 2 that we aimed there. The test now waits until the thread computes.

## Figures

The host was busy throughout, at loads of 60 to 1,500 on 32 cores.

| | without | with |
|---|---|---|
| Compute and gang threads stopped, on two members | over 60 s | 14 to 17 s to resume |
| A coordinator's and the allocator's threads stopped | over 60 s | 16 to 19 s |
| A member's store hung | over 60 s | 16 to 17 s |
| A member's leaves at 0.5 or 3 s a call | over 60 s | 11 to 13 s |
| A compute thread that spins, in its processor time | over 60 s | 21 s with small blocks, 41 to 43 s with those of 64 MiB nodes |
| A fetch or a restore from holders at 2 KiB/s | over 60 s | 4.1 and 4.4 s |
| Simulated schedules with a lasting hang that break a check | 74 of 200 | 0 of 2,000 |

Looking costs each node 0.03% of a core. On 200 nodes that shared one disk, 24 jobs with a checkpoint every second
brought no false alarm, at a load of 164, nor again at 348. With the later rules for crawls and spins, 48 nodes ran three halves of
a small night, with a checkpoint every second, at loads of 160 to 1,540. No gang broke. In the one whose logs we kept, no look found
a computing thread in arrears, or 0.2 s of processor time past a beat, and no transfer trickled. A soak of 24 faults, 15 of them slow disks, had no violation.

## What it does not see

- A spin that keeps beating, or keeps moving files. One that keeps [ticking](../bugs/S14d-spinning-thread.md) is seen only when its allowance
  is spent.
- A deadlock among threads that are not on duty, such as the watches on the ledger, until one on duty joins it.
- Anything, where `/proc/self/task` is hidden.
- A disk for which the work waits less than half of the time, or that moves more than 18 MB/s; a holder that moves more than 4 MB/s.
- A client's own upload or download through a node with a slow disk. It stays slow, unless the disk is hung.
- A node forgets a crawl when its gang ends, so each job that is lent it loses 12 s to find that out again.

If a shared disk stalls for 15 s, all of its nodes withdraw. Their jobs go back to their checkpoints.

## The states that count as hung

The threads that a job can wait for are *watched*: they signal progress after each step, round, or 4 MiB of a file. A thread is hung once it has spent 15 s more in one of these states than out of it:

| thread | state |
|---|---|
| any | stopped, or waiting for a disk, without running at all |
| watched | stopped, waiting for a disk, or asleep on a lock, without progress; a declared wait for a peer or for work does not count |
| a coordinator or the allocator | using the processor without progress |
| compute | over its budget of processor time: 15 s without a *tick*, which every loop over a tensor gives, or a thousand times the predicted time with ticks |
