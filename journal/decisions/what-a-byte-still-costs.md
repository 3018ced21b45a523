# What a byte still costs

**Two targets remain missed:** `night --tcp-only` at 1.7 times e27441a8, and unchecked `strip`, `strip-3` and `deep` at 1.5. We profiled both ways of moving bytes.
[A faster cipher](cheaper-encryption.md#ocb-in-place-of-gcm) takes 9% off a lattice over TCP where there is no AVX-512. Within a host we found only 1%.

All figures are from four cores of an Ice Lake that had other work, by `perf` with the kernel, on real clusters with shortened lattices of the night.
Runs differ by 15% there, so two variants ran at once on the same cores, mostly as one pair. No whole night was timed for any one of these changes.

## The profile and the roofline

`lattice-02` with 18 rows, checked, on 32 nodes. It sends 16.1 GB, and its generated kernels take 27 to 29 CPU s.

| CPU s a GB | the cipher | sending | receiving, or the one copy | sleeping and waking | the pieces' records | all |
|---|---|---|---|---|---|---|
| within a host, before | | | 0.29 | 0.07 | 0.15 | 0.50 |
| now | | | 0.28 | 0.06 | 0.11 | 0.46 |
| `--tcp-only` with AVX-512, before | 0.51 | 0.33 | 0.40 | 0.11 | 0.16 | 1.52 |
| now | 0.56 | 0.34 | 0.33 | 0.12 | 0.13 | 1.48 |

**A core's own speed at cold memory sets the limit.** There `memcpy` of cold pieces takes 0.19 s a GB, and `process_vm_readv` 0.24. That is 0.17 if either side is in cache, and 0.05 if both are.
So the one copy is within a fifth of what the system call allows. TCP sweeps cold memory four times and not twice: the source, the zeroing of the socket's pages, those pages again, and the destination.
With two passes of the cipher at 0.11 each, its roofline is about 0.6, against the 1.2 of the first three columns. The rest is the protocol, and waits for memory that the cipher does not overlap.

So `--tcp-only` costs a night of 965 GB some 900 core-seconds more at this processor's rates, and its target is out of reach while the night with direct copies is near 1.7 itself.
An encrypted link has no separate checksum, and a probed job no packing to 48 bits, so there were none to remove.

In unchecked `strip` with 20 rows, on 13 members, the computing threads took 32.5 s besides first touches. Generated kernels were 20.1, the copy 2.9, and all else of the exchanges 0.8.
In proportion, that explains about 2 s of [the 11 that were unaccounted for](../measurements/unchecked-and-tblis.md) on 32 cores. We guess that the rest is waiting for the slowest member, and all members copying at the same moments. Four cores cannot show either.

## Kept

| change | gain by itself |
|---|---|
| Pieces are allocated and freed in runs, all receives that fit are allocated together, and one table gives the pieces' places | The records took 1.8 s and not 2.4, of 60. The three were timed only together, but for allocating the receives together, which alone showed nothing. |
| The pool's pieces begin on a page, since the kernel copies page by page | In a loop of `process_vm_readv`, 16% for pieces of 2 and 4 KiB, 10% for 8 KiB and 4% for 32 KiB. In the job above it was within the noise. |

## Tried, and reverted

| commit | |
|---|---|
| "Try long turns between hosts, with the computing thread serving its links" | `lattice-06` on 8 members and two cores took 34.8, 39.0 and 39.3 CPU s as it is. With long turns it took 32.5; also serving its links between blocks, 37.1 and 33.6; also reading small messages itself, 38.0 and 35.2. That may be a gain, but the ranges overlap, switches fell by only 9%, and a real link might idle for a turn. |
| "Write a block's output in place whenever a link's buffer holds its message" | That job stages half of its answer's output for lack of room, which is 3% of its time. But `memmove` went only from 0.88 s to 0.82, probably since its messages are larger than a buffer. |
| "Try staggering the members' copies within a host" | Each member's messages begin at another block, so that some copy while others compute. `strip` took 32.5 CPU s either way. It could gain only where the memory's bandwidth is used up, and was never tried there. |

## Wrong guesses

- TLS between nodes took up to a tenth of some runs. It came in bursts, which we take for the [tests of a slow gang's links](../bugs/S4-bad-link.md), since these gangs had eight members to a core. Between them it took about 0.03 of a core. Whether a night has such bursts was not looked at.
- We expected dropped packets behind the idle time. The kernel counted no drop and no timeout. It did send 1.4% of the segments again, as probes for late acknowledgements.
- Requesting the destination's lines before the copy made it slower: 0.27 s a GB against 0.24.

## Left to try

- Receiving into the room that a block has just freed, which is still in cache. By the figures above that saves at most 0.07 s a GB.
- The staggering and the long turns, on 32 quiet cores.
