# Wide gangs

**Problem.** A gang of 1,024 made 523,776 connections before its first step, and the kernel took 50 to 88% of the cores meanwhile. Members missed their time to join or to report, and the gang started again, smaller.
A coordinator of 64 MiB keeps 161 TLS sessions, so most of its 512 reports a second also cost a handshake.

**Decision.** A gang of over 32 forms with only the links of rank 0, and makes each other link when its lower rank first posts a message for it. In a gang of over 128, each 32 members report through one of them.

- **Only the lower rank dials.** A message waits at its sender until its receive is posted, so both ends must post anyway, and two never dial each other at once.
- **A late link has no timeout.** It is a silent link like any other, which the coordinator finds. A new link counts as a sign of its peer's life.
- **Small gangs stay eager,** since a failure to form names exactly the members that cannot be reached.
- **A gather would have undone it.** When a tensor becomes small, every member sent its blocks to every other, which needs the whole mesh for a few bytes a link. A wide gang now gathers at rank 0, and broadcasts along a binomial tree, whose links the vote on checkpoints has already.
- **A relay only saves work.** A member for which it fails reports directly for 10 s, after at most 1 s. At first it did so for good, but then one slow moment of the coordinator ended all relaying, just when it was needed. The 0.25 s for which a relay gathers is taken off the time to the next report, so silence is noticed no later.
  Reports over the gang's own links were the other option, but those are served by the compute thread, whose hang a report must tell of.

## Figures

`bench/run wide`, on five cores that other work also used, with one kill:

| gang | lattice | first step after | a member's sockets | |
|---|---|---|---|---|
| 128 | 10 × 30 | 1.1 s | 122 | Kept its size, and was right. |
| 256 | 11 × 14 | 2.2 s | 115 | The same. 167 reports timed out on the way. |
| 512 | 11 × 16 | 2.8 s | 160 | Formed at once, where 480 had broken three times. It later broke once with no fault, for a silent member, and went on with 511, since the coordinator did not wait for the replacement. It was stopped at 41%, after 150 s. |
| 1,024 | 12 × 13 | 7 s | 208 | Broke three times at step 0 with no fault, and 8,435 reports timed out: five cores are too few for the coordinator to keep up. It formed with 1,024 each time, and resumed after the kill. It was stopped at 35%, after 200 s, so no answer was checked. |

A wrong guess: that a member would use only a few links. A lattice's exchanges reach over 100 peers, so a gang of 128 still ends with its whole mesh, only later. The gain begins above that.
The links and the relay were not measured apart.
A node still has 11 threads at rest, and a wide gang adds one.

## On 32 cores

Five shared cores cannot tell a fault of the design from starvation. So `bench/run wide --real`, a lattice of 14 × 24 with a tensor of 8 GiB or 128 caps, ran on 32 cores of an EPYC. Each run had one kill, kept 1,024 members, and was right.

| | seconds | gangs broken with no fault |
|---|---|---|
| as above | 59.6 | 2 |
| with the two changes below | 49.8 | 0 |
| and `--tls` | 56.1 | 0 |

In these three the kill came before the first checkpoint, so the job began again.
So a fourth asked whether 1,024 also restore one, with `--tls --length 60`. It resumed from its checkpoint 20 s after the break, kept its size, broke for no other reason, and was right after 195 s.
It also took a new block map twice, for members that seemed slow, and over 7,000 reports failed. With TLS, a coordinator of 64 MiB has little to spare at this size.

- **The link test caused what it found.** A member tests the peers that it waits for most, so hundreds tested the same node at once, whose "links to 281 nodes carry only a trickle".
  A verdict on a node that over 32 tested must now be confirmed by eight of them. Letting only a sample test in the first place would seldom find one bad link.
- **A slow coordinator ended the relaying just when it was needed,** though only for 10 s. Members and relays had the same timeout, so all turned to the coordinator, each with a handshake.
  [On full links](../measurements/four-thousand-nodes.md) a gang of 1,366 never got past its first step. A relay now waits longer than its members, and they go directly only when half their time is up. That gang was not tried again.

The two were not measured apart. A member ends with about 430 sockets, and while they are made, that takes up to 9 of the 32 cores. In the first seconds a third of the time goes to clearing fresh pages.
Not tried: a gang of 1,024 across machines with sound links, and faults other than a kill.
