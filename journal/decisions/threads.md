# Many threads in a node

Harrow was tuned on nodes of one thread, and its users have 64 cores. All of a node's threads used to share each pass over one block:
they were woken for the pass, and waited for each other at its end. What lay between two passes was done by one thread while the others slept:
allocating and freeing pieces, bringing scattered ones together, and posting messages. The embedded mode knew of the loss, as a factor of
threads^0.2, and ran small slices side by side. A cluster node did neither, and its cost model and the forecast assumed no loss at all.

## The options

| | |
|---|---|
| Spin instead of sleeping between passes. | Not built. It shortens the wake-up, but not the wait for the last thread or the serial work, and it burns a shared host's cores. |
| Make each thread a member of the gang. | Not built. It is exactly thirty nodes of one thread, with their connections, their copies of replicated values and their sockets between threads. A gang of 100 machines would have 6,400 members. |
| **Each thread takes whole blocks**, with a workspace of its own. | Built. Threads meet only under one lock, to use the pool and the transport. It costs a workspace and a block in transit for each thread. |
| **Each thread takes whole slices**, with a pool of its own. | Built, in the executor, so that clusters and the embedded mode have one mechanism. |
| Teams of a few threads for each block. | Not built. Where a quarter of the pool cannot give each thread a workspace, the blocks are large, and sharing them costs little. |

The plan makes the choice, phase by phase (`src/plan/layout/threads.h`). A member could have made it from its own threads, but a run is cut into
passes according to the threads that share it, and the bits of a sum must not depend on which nodes computed it.

## Whole blocks, in place

An exchange has room only because each block's output takes what its input frees. With several blocks in hand, one thread could take the room that another has just
freed. So an input is freed and its output allocated under one holding of the lock, and a thread allocates early only from room that no
later block will need. Peers expect messages in the order of the blocks, so a block that ends early waits in the pool, while its thread takes the next.

## Whole slices, and their checkpoints

The embedded mode gave each thread whole *ranges*. On a cluster that would have meant several tasks for each gang, each with its own checkpoint and its own commit,
and a coordinator that knows of threads. Instead a node works through its one range in batches of about 0.1 s (`src/execute/batch.h`). The results are added in the order of their slices,
and the member's own pool takes the last stretch of each batch. It then holds just what it would hold had it worked alone, so the format of checkpoints, the coordinator and
the rule of exactly one commit did not change. The price is that threads wait for each other after each batch, and that the work which all slices share is done once with a slice's
few threads, and then copied. The cost model counts the second. Slices of over 2 s never go side by side, since no checkpoint can be taken inside a batch.

## What it gave

Five nodes of six threads and 768 MiB against thirty of one thread and 128 MiB, on a quiet machine with 32 hardware threads of an AMD EPYC, at 5e68d3a:

    bench/run NAME --small --verify no --nodes 5 --threads 6 --memory 768MiB

Seconds from submitting to the answer; medians and ranges of three runs in alternation, each with a new seed.

| | 30 × 1 | 5 × 6 | running alone, 30 × 1 and 5 × 6 | predicted for 5 × 6 |
|---|---|---|---|---|
| `strip` | 4.66 (4.63 to 4.73) | 4.57 (4.18 to 5.05) | 4.36, 3.58 | 4.36 |
| `deep` | 0.88 (0.84 to 0.94) | 0.80 (0.68 to 0.83) | 0.54, 0.39 | 0.57 |
| `fat` | 8.30 (8.30 to 8.64) | 8.00 (7.95 to 8.30) | 8.11, 7.86 | 9.98 |
| `slices` | 2.85 (2.62 to 3.20) | 2.75 (2.70 to 3.42) | 1.91, 1.58 | 2.08 |

So the larger nodes are no slower. Only `strip` compares like with like, since with 768 MiB the planner fits `deep` and `fat` into single nodes.
It runs 18% faster on them, and gives most of that back in planning, which takes 1.0 s instead of 0.3.

## What is still shared

A phase without blocks, the two sides of a valley, and each product of a fat step. The cost model, which the planner and the forecast both use, now charges for that:
a wait for each pass, a slowdown for data that moves between caches, and in a product the packing that each thread repeats.

## Pages and caches

The pool already asked for huge pages. It now also starts on one. It is interleaved among NUMA nodes if the node's threads span several, since any thread may take any block;
see below. The caches of compiled phases and sliced leaves were 1 MiB on any node. They now get a 64th of a slice's memory if that is more.

## NUMA, on an emulated machine

We had no machine with several NUMA nodes. So Debian's kernel was booted in QEMU, with `base_test` and `harrow` in its initial file system, and three nodes of two cores:

    qemu-system-x86_64 -cpu max -smp 6,sockets=3 -m 3G -kernel ... -initrd ... \
        -object memory-backend-ram,id=m0,size=1G -numa node,memdev=m0,cpus=0-1    # and so on

`Pages.AreDealtAmongTheNumaNodesOfTheCallersCoresAndNoOthers` passed there, with huge pages and without. `harrow run` on the cores of two nodes had 4,608 pages of its pool on each and none on
the third; on the cores of one node it had all 9,216 there. Both times 34 to 36 MiB of the 36 were in huge pages, and the answer was right.
**That shows where pages go, and nothing about speed:** emulated nodes are all equally near. Whether interleaving beats one Harrow node for each socket is still unknown.

## The rule as it stands

1. If one slice is too little work to share, each thread or group of threads takes whole slices. Their results are added in the order of the slices (`src/execute/batch.h`),
   and checkpoints are taken between batches of them.
2. Otherwise each thread takes whole blocks through a phase, if a quarter of the pool suffices for the threads' workspaces.
3. If it does not, or if there are too few blocks, all threads share each pass. They also share each product of a fat step.
