# Several streams and threads for a large node

**Chosen: a link is several TCP connections, a large message is cut into one stripe for each, and any of the member's link threads serves any stream.**
Between two nodes of 16 threads that moves 15.3 GB/s: six times the old rate, and as much as plain TCP with as many streams.

## The problem

A member had one connection to each peer and one thread for all of them. That thread copies and seals every byte, in both directions, and
stopped at 2.5 GB/s. Production's links carry 12.5 GB/s each way.

## The options

| option | |
|---|---|
| More threads, one connection for each pair | Enough for an all-to-all in a large gang. But the kernel serves a connection under one lock, and small gangs and partial exchanges use few. Not built. |
| Whole messages take the streams in turn | An exchange between two members has only one or two messages under way. Not built. |
| Each thread owns some streams | It needs no locks, but the few links of a partial exchange may all fall to one thread. Not built. |
| **Stripes, and threads that share one epoll set** | Both ends know a message's length, so they cut it alike and nothing is announced. |

- **The ends agree on the streams in the handshake,** and take the lesser wish, so a small node beside large ones keeps its bound on socket buffers.
- **A large gang gets fewer streams for each link:** about four for each thread in all. Every stream holds at least one packet in flight,
  and hundreds of them would [fill a slow link's queue](bulk-and-control.md) again.
- **Posting never waits for a stream's thread.** With one lock for each stream, the computing thread would wait out a copy of 1 MiB on each
  of 16 streams, twice for each block, while its 15 workers stood idle (reasoned).
- A node of one thread works as before.

## What it gave

`wire_transport_perf 2 SIZE STRETCHES 16`, on a quiet machine with 32 hardware threads of an AMD EPYC. GB/s of both directions together;
medians and ranges of three runs. *Plain* is the same tool with bare sockets: 16 connections, 32 threads a side, and no seal.

| messages of 512 MiB, in stretches of 256 KiB | GB/s |
|---|---|
| one stream and one thread (880d57d) | 2.53 (2.44 to 2.62) |
| the same with the MAC of a cluster that speaks TLS | 2.05 (2.00 to 2.20) |
| plain | 14.9 (9.9 to 15.6) |
| **16 streams** | **15.3** (15.1 to 15.3) |
| **16 streams, with the MAC** | **15.1** (14.2 to 15.2) |
| with buffers of 1 MiB and of 4 MiB on each stream, not 256 KiB | 15.9 and 16.3 |
| with turns of 128 KiB, not 256 | 14.1 |

With messages of 16 MiB and a wait after each, plain made 6.2 and the transport 8.1 GB/s, but plain starts its threads anew each time.
That the MAC costs nothing suggests that memory sets the pace here. Larger buffers gain 4 to 6%, for 4 to 16 times the kernel's memory, so they stayed.
