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
