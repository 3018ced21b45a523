# Moving less, and waiting less

[exchanges.md](exchanges.md) ended with data movement taking a fifth to a third of the night's CPU, a
third of all pieces scattered, and the members of `strip` waiting for 23% of their time. This is what
came of each.

Bytes were counted by laying out 31 of the night's jobs (all lattices and compact circuits, seven deep
ones) for 512 nodes of 64 MiB on 32 cores, each with one fixed order. CPU times are from a Xeon under a
load of 100 to 300, and vary by 5 to 10%. Wall times are from a quiet AMD EPYC with 32 hardware threads.

## What a byte costs

With the arithmetic left out, one lattice moved 15 GiB in 29 CPU seconds, and another, in larger messages,
42.5 GiB in 64. That fits about 1.2 s a GiB and 14 µs a message. Of the second job's time, the receiver's
copy was 19%, the checksums 14%, the kernel's zeroing of socket pages 9% and the sender's copy 4%.

So we built neither of these, on reasoning alone:

- **A cheaper checksum.** Half of its samples fall on one instruction, which we take to be the load of
  bytes that the kernel's copy would otherwise have to fetch. CRC32C would wait for the same memory.
- **Sending without a copy** would save about an eighth of the movement, so 3% of a night, and then
  needs an acknowledgement for each message.

## The longest-lived block modes lead

A row of a lattice sums every index, so a gang must send the tensor about once a row, whichever way the
sweep turns. Those whose phases we read were mostly within 10 to 30% of that. The night's largest job was at twice that.

Its block modes kept their places, so that an exchange would move little. But the first seven of its
eleven decide the owner, and the long-lived modes kept landing in the last four. Once an exchange sends
nearly everything, places are not worth keeping. The search now also tries the modes ranked by lifetime.

| candidates, besides keeping places | `lattice-00`, GiB | all 31 jobs, GiB | laying out, CPU s |
|---|---|---|---|
| none | 206 | 765 | 3.8 |
| **the same modes, ranked** | 132 | 681 | 4.1 |
| the longest-lived of all spectators in the leading places | 139 | 689 | 4.3 |
| the longest-lived of all spectators in every place | 206 | 755 | 4.3 |
| all three | 132 | 679 | 4.5 |
| all three, remembering four times as many ways | 132 | 679 | 6.8 |
| **ranked, and messages gathered** (below) | **121** | **670** | 4.8 |

The last row also has that day's other changes to the cost model.

The gain depends on the gang: unless its size divides the blocks, even the last modes change some owners.
On 121 members and not 128, `lattice-00` goes from 223 to 140 GiB.

Some lattices now take smaller blocks, for a gang that can be smaller or is more even, and make more
passes for the same bytes. The one that we ran, `lattice-07`, took 45.5 and 48.4 CPU seconds against 45.9
and 44.1. On 27 members and not 32, `lattice-06` would send 61 GiB, not 48.

## Gathered messages

A message was what one block had for one peer: 16 KiB in a full exchange of `lattice-00`. The planner
avoided those, by exchanging half of the modes twice. Now a few blocks share a message, of up to 128 KiB.
It is never larger than one block's output, so the window, the bound and the proof in docs/engine.md stand.
A member still sends at least two in turn, so that some leave while it computes.

The main gain is in the layouts above, where `lattice-00` also passes over memory 29% less. With the plan
unchanged, `lattice-08` spent 29.8 and 28.1 s in the kernel, against 33.7 and 31.6, of about 150 CPU seconds.
Its small version showed no difference.

## Pieces that fit the holes

In a full pool, a block's output goes into the holes that its input leaves. An exchange that changes few
modes makes large pieces, and after one that changed all of them, the holes are small. The plan now cuts
such pieces further, along modes that go nowhere, down to the size of the input's or about 16 KiB.
One size for a whole program does not exist with mixed bonds, and would cost records where the pool is roomy.

| one member, without the arithmetic | scattered, before | after | pieces | the gang's user CPU s |
|---|---|---|---|---|
| `deep-00` | 23% | 0 | 4,690 → 13,260 | 6.8 → 5.0 |
| `deep-04` | 42% | 0 | 23,434 → 45,498 | 9.4 → 6.6 |
| `lattice-12` | 3% | 1% | 155,256 → 162,227 | 14.7 → 13.6 |
| `lattice-12`, small | 52% | 40% | 23,810 → 34,381 | (with arithmetic) 12.0 → 13.3 |

With its arithmetic, `deep-04` took about 60 CPU seconds, and 6.4% of that was copying. Mixed bonds can still
scatter, as the last row shows.

## Why members wait

We had meant to start the next phase on blocks that are already whole. That cannot help `strip`: every
one of its exchanges changes all the block modes, so no block is whole before the slowest member's last
one arrives. The question is why one is slow. `strip --small`, the engine alone on the EPYC, three rounds:

| | seconds | of which waiting |
|---|---|---|
| as it was (twice a round) | 5.05, 4.16, 3.93, 4.28, 3.97, 3.89 | 0.80 to 1.32 |
| a window wider by four blocks | 4.03, 3.92, 3.78 | 0.74 to 0.87 |
| socket buffers of 1 MiB | 3.91, 3.90, 3.82 | 0.79 to 0.80 |
| socket buffers of 128 KiB | 4.04, 4.09, 4.02 | 0.94 to 0.99 |
| turns of 64 KiB on a link | 4.03, 4.05, 4.01 | 0.87 to 0.93 |
| the gang's thread may interrupt | 4.09, 3.89, 3.80 | 0.77 to 0.88 |
| **each member bound to a core** | 4.41, 3.68, 3.70 | 1.03, 0.54, 0.46 |
| bound, and it may interrupt | 3.73, 3.79, 3.53 | 0.43 to 0.52 |
| bound, with the wider window | 3.84, 3.79, 3.64 | 0.47 to 0.63 |
| 31 members | 4.05, 3.93, 3.91 | 0.77 to 0.86 |
| 31 members, bound | 3.79, 3.89, 3.96 | 0.58 to 0.78 |

The host was disturbed during the first two runs (5.05 and 4.41). Only binding changed the waiting much.
Our reading is that with no core to spare, the system often wakes two members on one. So `harrow up` binds
its nodes' gang work when their threads fill 90 to 100% of the host. It does nothing for the night's 512
nodes, or for a node that has a machine to itself.

**31 members are within 7% of 32 here**, though the fullest has nine blocks and not eight. A hardware
thread whose sibling waits runs faster, so separate machines should show more of the predicted 12%.

## All together

`1880b04` against the same commit with these changes reverted, on the EPYC, alternating, with seeds 821 to
823. Every run is listed, and all were right.

| | seconds before | after | share of the limit before | after | waiting | GB sent |
|---|---|---|---|---|---|---|
| `strip` | 40.95, 40.30, 40.21 | 39.37, 40.00, 37.25 | 36.2, 34.6, 33.6% | 37.7, 33.5, 34.5% | 22 → 15% | 189 → 189 |
| `deep` | 4.99, 4.60, 4.69 | 3.96, 4.08, 4.07 | 23.1, 23.0, 22.8% | 25.1, 25.5, 25.4% | 24 → 20% | 12.9 → 11.0 |

`strip` gained only 2% by the medians, though it waits a third less: we expected 7%. Again, waiting on this
processor is not all lost. The limit moved between 972 and 1,121 GFlop/s, which decides whether a run
passes 35%. Planning took 0.08 s longer for `strip`. The whole night was not timed for these changes alone.

On the busy Xeon, `strip --small` on 12 nodes of 128 MiB was right with a peak of 98.9 MiB, and so were the
small `strip-3` and `strip-mixed`, and `deep` with two kills. A short soak (seeds 8310 and 8311: 16 faults, 154
jobs) showed no violation.
