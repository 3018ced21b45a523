# Idle cores on a crowded host

Through [the night](../measurements/night.md#where-the-time-goes), 3 to 5 of 32 cores were idle, with two to five computing threads to a core.
**Now each such thread moves itself off a long queue, and 1.1 cores are idle in place of 3.7.**

All machines here are virtual, with an AMD EPYC and Linux 7.3. Their kernel has changes of its own to where threads wake, which
we did not turn off. Other kernels may lose less, or more.

## There was work to do

Two seconds of `perf record -a -e sched:sched_switch -e sched:sched_wakeup`, among eight of the night's jobs on 32 cores:

| | |
|---|---|
| cores idle | 3.2 |
| of which while some thread was waiting for another core | 3.2 |
| of which on their way to run a thread that had been given to them | 0.1 |
| computing threads running, and waiting for a core | 23, and 42 |
| transport threads running, and waiting for a core | 2.5, and 24 |
| wake-ups a second | 53,000 |
| of which queued on a busy core while another was idle | 65% |

So it was not gangs waiting for a straggler, nor too few jobs. The waiting threads were on the wrong cores. Our reading of why:
on a busy host Linux does not search for an idle core at a wake-up; a core that runs dry takes one thread, or none; and the
periodic balancing evens out weights, by which one thread of etcd counts as many that compute.

## What did not help

Six narrow jobs on 80 nodes, two threads to a core, on each of twelve machines of 8 cores, with the settings in rotation.
*Cost* is the processor time used, plus the time idle while there were more members than cores. These are medians and quartiles
of its ratio to the plain run on the same machine. The last column is from one run of eight jobs on 32 cores.
Computing had niceness 10 then, and the transport 0. The settings were applied from outside, and none was built in.

| | cost | idle time | cores idle, of 32 |
|---|---|---|---|
| as it was | 1 | 1 | 4.0, 3.8 |
| each gang on its own cores, in proportion to its members | 1.01 (0.97 to 1.05) | 2.2 | 5.2 |
| members in islands of a quarter of the cores | 1.05 (0.98 to 1.11) | 2.6 | 4.4 |
| each member bound to one core, evenly | 1.14 (1.06 to 1.22) | 4.2 | 4.9 |
| computing in `SCHED_IDLE` | 1.08 (1.01 to 1.15) | 1.7 | 4.6 |
| the transport may interrupt | 1.04 (0.98 to 1.12) | 0.9 | |
| computing at niceness 0 | 0.95 (0.93 to 1.00) | 0.6 | 2.8 |
| jobs admitted up to four threads to a core, and grown up to two | 0.95 (0.90 to 1.04) | 0.9 | 3.3 |

- **Binding was our favourite, and it lost.** A gang that has cores to itself leaves them idle at the end of each phase. What it
  saves in caches, about 2% of the processor time, does not pay for that.
- **More threads do little.** In a whole night, 5.8 cores were idle at two threads to a core, and 4.5 at five. That host was busy.
- **Niceness 0 helps**, but leases need computing to give way.

Whole runs differ by more than these settings do: the plans alone change the flops by 6%. So from here on the setting was switched
*within* one night, about once a second in random order, with the flops and bytes of all members counted as they were done.
In such a night, niceness for computing and for the transport of 0 and 0 left 4.6 cores idle, 10 and 0 left 5.1, 10 and 10 left 5.6,
19 and 0 left 5.9, and 19 and 19 left 6.9. No difference in work done exceeded its error of 2 to 5%. On 8 cores, time slices of
12 ms changed nothing, and of 1 ms lost about 3%.

## Threads that move themselves

Only a running thread can move at once, and it must know where to. So a host's nodes count their wakeful computing threads by core,
in a few shared cache lines (`src/base/seats`). After each block, a thread whose core has two more than another binds itself to
that one and unbinds again. No member is tied down, so gangs still fill each other's gaps.

One night (seed 301, 512 nodes, three kills, 40 right answers), with 53 spells of 0.45 s for each row. *Work* is flops at
55 GFlop/s plus 1.2 s a GiB, against the mean of the same round of five spells.

| | cores idle | moves a second | work, median | mean and its error |
|---|---|---|---|---|
| no moves | 3.67 | 0 | −2.1% | −5.1 ± 4.5% |
| **after a block** | 1.09 | 511 | +1.7% | +1.0 ± 2.9% |
| after a wake-up too | 0.99 | 3,074 | +1.8% | −1.3 ± 3.1% |
| that, but only to an empty core | 1.36 | 2,670 | +3.5% | +5.6 ± 3.3% |
| that, to any core with fewer, however long since a member was there | 0.94 | 2,725 | +0.7% | −0.3 ± 3.9% |

The idle time is settled by this, and the work is not: a spell's work depends mostly on which phases fall into it.
The rule with the fewest moves was kept. What makes it safe to have, by reasoning:

- **Counts start afresh every second**, and each thread enters itself again. A killed node thus needs no cleaning up after.
- **A core is chosen only if a member has just come or gone there.** A core that another program holds looks empty in the table,
  and a thread of niceness 19 would starve there.
- **Moves stay under one last cache**, and so near the node's memory.
- **Nodes with several computing threads take no part**, nor does one ever move that is alone on its core.

### On 8 cores

Few cores idle there in any case: we think because the same jobs then give more threads to a core. Fourteen machines switched
between three settings within a run of twelve jobs on 100 nodes, about 570 spells each. Another 24 ran five jobs on 80 nodes whole,
twice with each setting, in rotation. All answers were right.

| | cores idle | work in a spell | whole runs, against the first row | status p99, ms |
|---|---|---|---|---|
| no moves | 0.13 | −1.7 ± 0.5% | 1 | 50 |
| **moves** | 0.07 | −0.3 ± 0.3% | 0.99 (0.92 to 1.08) | 55 |
| moves, and the earlier niceness: services 0 or 1, computing 10 | 0.06 | +2.0 ± 0.4% | 0.99 (0.92 to 1.07) | 40 |

**We expect the moves to give a night on 32 cores about 4%, but whole nights with and without them were not compared.** They win
back 8% of the processor time, and a hardware thread whose sibling idles is faster than one whose sibling works.

**[Stepping back from etcd](leases-on-busy-processors.md#the-price) costs 0 to 2% here**, and 15 ms of a slow status request. It was
kept. A node with the privilege could have the earlier ratio again, but it would then run a second ladder, which the test of leases on
busy processors does not hold for: that test takes etcd's privilege away only after the nodes have started.

## What the kills cost

This is an estimate from the three jobs that were struck in one night (seed 301, 102 TFlop and 755 GiB in all).

| | TFlop, GiB | without a kill |
|---|---|---|
| `deep-05` | 3.3, 20 | 1.9, 10 to 13: its four twins that night |
| `lattice-15` | 3.2, 37 | 2.5, 28: an earlier plan's prediction |
| `lattice-00` | 10.6, 142 | 10.5, 121 to 140: likewise |

So about 2% of the flops and at most 5% of the bytes were done twice. Other jobs use the cores while a gang forms anew. With
`checkpoint_seconds` at 30, a kill can cost at most about 30 s of that job's share of the host; three of those on jobs with a third
each would be 15% of a night, and half of that is to be expected. Nothing was changed for this.
