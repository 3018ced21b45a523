# The gang's transport: Gloo, or our own

**Chosen: our own** (`src/wire/gang/`), on the node's one port. We meant to use Gloo, unless it
could not meet a requirement. It cannot meet four, and one of them kills nodes.

Reading Gloo's headers showed that it cannot poll or scatter, so both transports were written
together behind `Transport`, and then tried with one program. Commit `0c0fd6c` has both, with the
attacks below in `transport.perf.cc`. Commit `54bc663` removes Gloo.

## Requirements (gangs of 4 processes; Debian's Gloo of May 2022)

| trial | Gloo | ours |
|---|---|---|
| One well-formed message that nobody expects, on a pair's socket | **All 3 receivers abort**: `EnforceNotMet` on Gloo's own thread, where nothing can catch it | The gang breaks, naming the sender |
| 256 random bytes on a pair's socket | All 4 hang, with no error, until killed after 5 s (4 runs of 4) | The gang breaks at once |
| A stranger connects first | The gang does not form: 3 are refused, 1 hangs | It forms and runs |
| Connections leave from the node's address | No: from 127.0.0.1, so a partition by address misses them | Yes |
| A message in several stretches | Through a copy, outside the pool | In place |
| "Has anything completed?" | No such call. A buffer remembers only the last peer, so my adapter took 2 threads a peer | 1 thread |
| Ports | One for each pair, exchanged by some other channel | The node's HTTP port |

## Speed

All-to-all on loopback, with every message checksummed. Medians of three alternating runs, on a
32-core machine that was busy with other work (load about 30), so trust the CPU figures most.

| members × message, stretches | Gloo GB/s | ours | Gloo CPU s/GB | ours |
|---|---|---|---|---|
| 32 × 1 MiB, 1 | 12.8 | 14.9 | 1.27 | 1.11 |
| 32 × 1 MiB, 16 | 11.1 | 18.2 | 2.06 | 1.18 |
| 12 × 4 MiB, 16 | 9.6 | 11.9 | 1.93 | 0.88 |
| 32 × 16 KiB, 4 | 2.5 | 12.4 | 9.56 | 1.70 |

A round of 64-byte messages among 32 takes 6.1 ms on Gloo and 1.1 ms on ours. A gang of 32 forms in
0.32 s and 0.008 s; ours forms one of 256 in 0.19 s. Much of Gloo's loss on small messages is likely
my adapter's (its threads, and a second message for the checksum). On large contiguous messages the
two are close, as we had measured beforehand. Speed did not decide this; the abort did.

## Choices inside ours

Asio now only forms the gang. Who moves the bytes after that, and why, is in [bytes.md](bytes.md#who-reads).

- **Flow control is TCP's.** A link is not read until a receive is posted, so there are no credits,
  no announcements and no staging buffer. The price: a dead peer shows only when a transfer needs it.
  That also lets a member that has finished leave first.
- **A gang shares the HTTP port**, told apart by its first byte. A node has one address to publish,
  open in a firewall, or cut off in a test.
- **Socket buffers: 256 KiB each way at least**, more in gangs under 17. I first guessed 128 KiB.
  With 64 members and 200 KiB messages (medians of five alternating runs):

  | each way | GB/s | CPU s/GB |
  |---|---|---|
  | 128 KiB | 18.4 | 1.05 |
  | 256 KiB | 23.8 | 0.87 |
  | 512 KiB | 19.9 (9.6–27.4) | 0.81 |

  One run at 128 KiB took 213 ms a round, and I suspected dropped packets and TCP's 200 ms timer.
  The kernel's counters showed no drop and no timeout; the slow runs followed the machine's load.
  These sizes have been tried on loopback only.

## Wrong guesses

- I expected random bytes to crash Gloo. They hang it; the crash needs a plausible header.
- My first adapter shared one Gloo buffer among all peers, to get by with two threads. Its header
  shows a single `recvRank_`, so two completions in a row would have been credited to one peer.
