# What a node holds besides its pool

The cap is read from outside, as `RssAnon + RssShmem`, so memory that `malloc` keeps counts too. All
figures are from a 32-core host that was busy with other work; memory repeats well there, times do not.

## The allocator

Sixteen nodes of 128 MiB ran `strip --small`, `deep` and a strip of mixed bonds, with a checkpoint every
second. The table gives MiB outside the pool, sampled from `smaps` about three times a second, one run each.

| | median node | worst node | worst node at rest afterwards |
|---|---|---|---|
| glibc's defaults | 7.8 | 11.9 | 6.6 |
| 2 arenas, fixed thresholds for mapping and trimming | 8.3 | 9.8 | 5.4 |
| **the same, and `malloc_trim` every second** | **7.3** | **8.5** | **5.1** |

I expected the defaults to be far worse, with an arena for each of 20 threads. They cost the median node
nothing; what they cost is 3.4 MiB on the worst node, and the cap is about the worst node. The thread
that trims, and also collects, takes 0.085 ms a second on an idle node.

## Idle and busy

| | MiB | threads |
|---|---|---|
| idle, one of 1,000 | 2.6 | 8 |
| an idle voter (etcd apart) | 4.5 | 9 |
| the worst voter of 1,000 nodes, after ten jobs were started | 7.3 | 16 |
| a gang member | see above | 18, and at most 26 |
| passing a result of 92 MiB, or an upload of 48 MiB, and computing on it | at most 20 | at most 30 |

The HTTP server's threads end after 20 idle seconds. 1,000 idle nodes took 0.93 cores, and etcd 0.97.

## Planning does not always fit its reserve

10 MiB are held back from gangs for planning. I first assumed that the planner's `search_memory` bounds
it. It only limits the number of threads. The node's peak, from an idle 3 MiB:

| network | peak MiB |
|---|---|
| `strip`, 4,008 tensors | 8.6 |
| lattices of 4,000 / 8,000 / 16,000 tensors | 7.9 / 14.8 / 23.6 |

So 8,000 tensors on a node whose gang fills its part would have broken the cap. And a node of 256 GB,
with the same reserve, refused a network of 20,000 tensors as too long to read.

Refusing above 6,000 tensors would be safe, but absurd on an idle node with 54 MiB unused. A larger
reserve would cost every gang nodes. Instead the reserve grows to a 64th of a large cap, and a large
network borrows the gang's part while there is no gang (`schedule/gang_memory.h`). A gang that arrives
stops the planning, and the client moves on to another node. Keeping the best plan so far would have
been simpler for the client, but a search that is cut short can be off by orders of magnitude: given a
small fraction of its usual effort, the planner put `strip`'s largest tensor at 16 TiB instead of 1 GiB.

## Starting and stopping

1,000 nodes were ready 5.7 s after `harrow up`, and gone 1.1 s after `harrow down`. At first 8 nodes took
6.4 s to stop, as each part waited for a ledger whose voters were stopping too. A node now leaves the
ledger first, which fails all later calls at once: 0.6 s.

Each node first had a session of its own. Linux shares processors between sessions before it looks at
niceness, so etcd got no more than any computing node. They now share one, with a process group each.
