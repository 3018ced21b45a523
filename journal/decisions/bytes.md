# What a byte costs, again

The night's profile ([night.md](../measurements/night.md#where-the-time-goes)) left 38% of the cores to copying tiles, to the transport
and to "the rest". We looked for one large item there. **There is none: what we kept saves 2 to 4% of the CPU.**

## Where it goes

Five short jobs of the night's families, planned for its cluster, each on a gang of 32 processes with the engine alone.
`perf record -g`, kernel included, on a Xeon under a load of about 250. Percent of the members' samples:

| | bonds of 2 | 3 | 5 | 2 and 3 | deep circuit |
|---|---|---|---|---|---|
| multiplying | 39.9 | 40.3 | 39.0 | 47.2 | 44.9 |
| gathering and scattering | 9.7 | 16.4 | 16.1 | 9.8 | 9.5 |
| finding the addresses to prefetch | 2.5 | 3.3 | 3.7 | 2.6 | 1.4 |
| the seal | 5.4 | 3.7 | 4.4 | 3.3 | 4.3 |
| the receiver's copy | 7.0 | 4.9 | 5.2 | 5.0 | 4.7 |
| the sender's copy, and zeroing its pages | 4.6 | 3.5 | 3.7 | 3.5 | 3.5 |
| the rest of sending and receiving, in the kernel | 9.8 | 7.9 | 8.4 | 7.1 | 5.7 |
| sleeping, waking and switching | 5.3 | 3.7 | 5.2 | 3.7 | 2.8 |
| the first touch of the pool, which a long job pays once | 6.5 | 6.2 | 0.3 | 5.6 | 9.9 |

What is left is our own bookkeeping, of which no function passes about 2%. A real cluster with six such jobs, a compact circuit
and bonds of 6 among them, showed the same picture, though that machine was too busy to let it finish.

**The seal waits for memory.** On pieces of 8 KiB, XXH3 ran at 34 GB/s from the L2 cache, 26 from the L3 and 11 from memory.
ISA-L's CRC64 ran at 70, 30 and 11. In the jobs the seal made about 14 GB/s, so we did not build another.

## The options

Two jobs at once (bonds of 2 and 3: 64 members), on a quiet EPYC with 32 hardware threads. Medians and ranges of six
runs in rotation. `4297c8c2` has all these variants, and `2488dce0` removes them. The ranges overlap, so only the switches are certain.

| | CPU s | switches, thousands |
|---|---|---|
| as it was | 102.4 (100.4 to 106.7) | 150 |
| the gang's thread reads everything, woken only for posted receives | 104.9 (100.3 to 112.5) | 153 |
| **the computing thread reads small messages** | 99.7 (97.5 to 108.4) | 69 |
| that, sleeping on one link until the exchange ends | 100.5 (99.2 to 105.2) | 35 |
| that, reading before it sends, to reuse warm socket pages | 101.8 (96.9 to 104.9) | 68 |
| that, with messages of 256 KiB, and only one if it can | 99.8 (97.2 to 105.0) | 85 |
| that, with no prefetching in tile passes | 101.4 (98.4 to 108.7) | 72 |
| *a bound:* that, with no seal at all | 98.5 (94.5 to 105.7) | 71 |
| *a bound:* that, with `vmsplice` and no acknowledgements | 96.4 (93.4 to 112.3) | 61 |

All but the first row and the one without prefetching also have a first version of the cheaper addresses, below.

**Sending without a copy would gain 3% at the very most.** That row reuses its memory at once, so its answers are wrong.
A real one must hold each piece until the receiver says that it has read it. That word needs a second connection, since it
would queue behind data for which there is no room, and each one costs a message. `MSG_ZEROCOPY` has such a word, but
copies on loopback (both reasoned, not built).

## Who reads

Asio listens to every socket all the time, so each packet woke the gang's thread, which then woke the computing thread.
Now the computing thread reads messages of up to 160 KiB itself, between blocks and when it waits. The gang's thread
is told of a link only while that has a large message to read, or a send that did not fit.
[exchanges.md](exchanges.md) had found no gain in doing without the thread, by the ratio of system to user time. The gain is in user time.

Together with the addresses, on the EPYC, six alternating runs each. Its host was somewhat busy.

| | CPU s before | after | seconds before | after |
|---|---|---|---|---|
| bonds of 2 and of 3, at once | 108.4 (107.3 to 111.0) | 104.3 (103.8 to 106.5) | 4.24 (4.01 to 4.33) | 3.90 (3.77 to 4.02) |
| bonds of 5 and a deep circuit, at once | 82.6 (81.4 to 83.8) | 80.4 (79.8 to 81.9) | 3.26 (3.11 to 3.33) | 3.10 (2.92 to 3.13) |
| bonds of 2, a core for each member | 44.5 (43.7 to 45.0) | 43.0 (42.0 to 44.8) | 2.00 (1.83 to 2.07) | 1.89 (1.74 to 2.07) |

The whole night was not timed for this: its spread is several times the gain.

**It is for loopback only.** We expected it to hold on any network. But in a namespace with packets of 1,500 bytes and a
shaped queue, the last job took 1.42, 1.43, 1.47, 1.99, 2.38 and 2.53 s, against 1.47 to 1.71 and once 2.27. On the Xeon, the kernel's counters
showed windows closing three to ten times as often. We infer that TCP acknowledges unread bytes late. So between machines the
gang's thread still reads everything. It does so too on a node of several computing threads, which would all wait for the one
that reads (reasoned). That path, in four pairs of runs in the namespace on the busy Xeon, took 13.9 to 15.6 CPU s against 14.6 to 16.4,
and no different time that we could see. It was not timed on separate machines.

## Tile passes

Variants ran at the same time on the busy Xeon, and were compared by their samples. Two copies of one variant differ by up to 5%.

- **The addresses to prefetch are found lane by lane**, mostly by one addition each. That took them from 9.4 to 5.2 samples for each 100
  of multiplying. Requesting the lines in that order too lost it all again in the copies (41.6 against 37.2), so they are stored row by row.
- **Nothing else about prefetching helped.** Against 142 and 145 samples for the whole pass: `prefetchw` for the output, 143; that and
  the input into the L1 cache, 147; naming the lines at both ends of unaligned stretches, 142; the output a chunk sooner, 147. These were throwaways.
- **Filling small tiles to 1,024 rows, not 256,** seemed to gain 3% (134 against 138 and 140), and did not repeat (141 and 140 against 139 twice).
- The pass that writes the pieces is the slowest: with bonds of 3, the same four steps ran at 44 GFlop/s from the pieces and 29 to 46 into them.
  The lanes of one phase are not those of the next, so one of the two must transpose.
