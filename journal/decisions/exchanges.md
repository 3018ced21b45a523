# Exchanges in place

## The problem

A tensor of 8 caps should run on about 12 nodes. With separate send and receive buffers it needs
room for two or three copies, which is where Cyclops's 3.4 to 4.8 times comes from. So a member must
give memory back as pieces leave, and take it as they arrive, while it is still computing. And the
map from blocks to members is made at run time, for any gang size, so no schedule can assume that
sending and receiving balance.

## Options

These were compared on paper. Only the last was built.

| | memory | overlap | why not |
|---|---|---|---|
| Fixed rounds: everyone computes a block, sends it, and receives | one share, plus the imbalance | yes | In a partial swap, a round's pieces may all go to a few members. Balancing the incoming and the outgoing exchange asks for two different orders of the block modes at once. The bound would need a simulation for each gang size. |
| Compute all, then exchange in a Latin square | one share and a window, for any map | no | On a real network the exchange takes about as long as the computing. |
| Compute a block only once the last one has left | one share and a window | yes | It deadlocks: two full members can each wait for the other to make room. |
| **Computing never waits; receive whenever there is room** | one share and a window, for any map | yes | |

The last one deadlocks only if every member that still expects data is full, and counting shows that
this cannot be (docs/engine.md). It needs no credits, since a member that has no room simply does not
read its socket.

## Fragmentation

Pieces of 3^k × 16 bytes come and go in no fixed order, so a contiguous allocator cannot promise that
a free megabyte is usable, and the memory bound would be a hope.

- Giving pages back to the system (`MADV_DONTNEED`) makes the cap hold by itself, but each exchange
  would then fault in the whole tensor again.
- Fixed pages waste up to a page for each piece, and every kernel would have to know of them.
- **Chosen:** an allocation is contiguous when it can be and scattered when it must be. The transport
  takes scattered buffers as they are. A run copies a scattered piece to its workspace first.
  Counting elements then proves that a program fits.

## Exponents

One exponent for a whole distributed tensor needs a reduction over the gang after each phase, and
then either a pass to rescale or a guess in advance. With an exponent for each piece, the next run's
gather applies the differences as it copies, and nobody has to agree on anything.

## What it gave

The first run of `strip` on 32 processes, through `execute_executor_perf`, had a bound of 57.5 MiB a
member for a share of 32 MiB, and the planner's fewest nodes of 128 MiB were 12. Figures from a
whole cluster are in baseline.md.

## What moving the data costs

We sampled gangs with `perf`, kernel included, on 8 cores of a machine that was very busy. On the night's
small lattices and circuits, moving took a fifth to a third of the CPU: sending 6–10%, receiving 5–11%,
checksums 3–4%, staging copies 3–5%, and wake-ups 2–3%. Most of it is the two copies that TCP makes, and
this kernel's zeroing of each page that it buffers. Two costs were avoidable:

- **The gang's thread was woken for every packet**, and interrupted the computing each time.
- **BBR**, the default here, set a timer to pace packets that never leave the host.

Medians of three alternating runs of `execute_executor_perf`. User time varied by 20% with the load, so
compare the ratio; its ranges overlap too. The switches are steady.

| | `lattice-08` small: system / user | switches | `lattice-01` small: system / user | switches |
|---|---|---|---|---|
| before | 0.30 | 71,000 | 0.29 | 152,000 |
| Reno on loopback | 0.28 | 71,000 | 0.25 | 156,000 |
| the gang's thread in `SCHED_BATCH` | | | 0.26 | 85,000 |
| **both** | 0.20 | 34,000 | 0.22 | 68,000 |
| Reno, and no thread: the caller moves the bytes between blocks | 0.22 | 24,000 | | |
| both, and time slices of 20 ms for computing | 0.23 | 24,000 | | |
| both, and socket buffers of 1 MiB | | | 0.24 | 70,000 |

Doing without the thread was the design that we expected to win. It gains no more than one call to the
scheduler does, and would lose the overlap on a real network, and on nodes of many threads. Links
between machines keep the administrator's congestion control.

**The pool's first fit** walked the same small holes again for each piece: 1–2% of the CPU on two
lattices. It now resumes where it stopped, and has left the profile.

### Tried, and not kept

- **Writing a block's output over its input**, which a run of several passes has read by then. We blamed
  the staging copies on a lack of room for the output. It changed nothing: copies took 3.9% before and
  after on one lattice, 3.8% and 3.6% on a circuit. Counting then showed that no block in three jobs had
  lacked room. **The copies come from scattered pieces**, 17–36% of all that is written and read:
  nearly all of them when an exchange makes larger pieces than the last one did, so that they fit none
  of the holes. The cure would be pieces of one size throughout a program. See [moving-less.md](moving-less.md).
  (Our three jobs were too few: `deep --small` does lack room, so the idea came back. See kernels.md.)
- **A dearer network in the cost model** (0.7 GB/s, not 1.5). Of eight night jobs one sent 23% less, the
  rest the same within 4%, and four did 5–38% more flops (single searches).
- **No charge for the nodes that a layout needs.** Three of four night jobs kept their plan, and the other
  took 64 nodes, not 37, to be predicted 1% faster.

### Only reasoned about

- **Shaping a job for a smaller gang when the cluster is busy.** Six narrow night jobs, shaped for 8 cores
  and not 32, are predicted to send 6–48% less. A job left alone at the end of the night would pay for it.
- **Sending without a copy** (`vmsplice`) would save the zeroing and the first copy, about 4–5% of the
  CPU. But the sender must then be told when its pages have been read, and that word would queue behind
  unread data on the same link.
- **Checkpoints** took about 3.5 CPU s/GiB in a real cluster, capture included. `strip` writes 2 GiB and
  the night 9, so they are under 1% of either, and we left them alone.

### On a quiet machine

`1b42f08` against `742ea1e`, which also has the multiply's new layout (distributed-multiply.md), on 32
virtual cores of an AMD EPYC. **One pair of runs each**, with seeds 521 to 523; every answer was right.
The kernel's time is system and soft interrupts from `/proc/stat`.

| | seconds | share of limit | kernel, CPU s | all, CPU s | waiting, of members' time | GiB sent |
|---|---|---|---|---|---|---|
| `strip` | 48.5 → 47.0 | 28.5 → 31.3% | 306 → 209 | 1,331 → 1,302 | 24 → 23% | 176 → 176 |
| `fat` | 35.6 → 35.2 | 56.7 → 59.4% | 186 → 93 | 1,136 → 1,091 | 25 → 26% | 114 → 103 |
| `night --small` | 50.9 → 48.7 | 26.5 → 26.3% | 340 → 270 | 1,643 → 1,608 | 40 → 39% | 130 → 138 |

The kernel's time fell by a fifth to a half, but most of that came back as user time, for a reason that
we did not find. The whole gain is 2–4% of the CPU, and 1–4% of the time, which is within the spread of
single runs. The limit itself moved by 5% between runs, so the shares overstate it on `strip` and `fat`.

Members of `strip` wait for 23% of their time, with a core each: every exchange ends with its slowest
member. Starting the next phase on the blocks that are already whole, or a wider window where memory is
spare, might recover some of it. See [moving-less.md](moving-less.md). Writing captures took 0.2% of their time.

### Fewer nodes

`strip` on 12 nodes of 128 MiB finishes: right to 5e-14, with a peak of 112.8 MiB and 177 GiB sent
(seed 531; 130 s on 8 busy cores). Its checkpoints were far larger than on 32 nodes, 15 GiB in all, or about
0.6 GiB each against 0.2. So their cost depends on the plan, and the 1% above is for 32 nodes.

`strip` on 31 nodes is predicted to be 12% slower than on 32 (layouts.md); moving-less.md has timings.
