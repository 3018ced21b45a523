# Checkpoints: three copies, or Reed-Solomon

**Chosen: Reed-Solomon, up to 6+2** (`src/store/shards/shard_code.h`), over each member's capture.

A capture must survive any two losses, and the standard workloads take one every 5 s. Both schemes
were built as one mechanism, since a Reed-Solomon code with one data shard *is* three plain copies.
So the loser left no code to remove: it is what a cluster of three nodes, or a capture under 512 KiB,
still gets. `store_capture_store_perf 32 32MiB [copies]` runs either (first at commit `0c0fd6c`).

## Measured

32 processes on one host and one disk, every shard synced. The machine was busy with other work
(load 27–40), so trust the CPU figures most. Protecting: medians of six checkpoints (1 GiB) or three
(256 MiB). Restoring: both of two runs, in reads of 512 KiB, from the page cache.

| | 6+2 | three copies |
|---|---|---|
| bytes stored, and sent | 1.34× | 3.00× |
| protect 32 × 32 MiB: time | 0.67 s | 1.4 s |
| … CPU s/GiB | 3.1 | 5.1 |
| protect 32 × 8 MiB: time | 0.20 s | 0.47 s |
| … CPU s/GiB | 3.7 | 5.1 |
| restore 1 GiB, no holder lost: time | 0.10, 0.11 s | 0.08, 0.21 s |
| … one lost | 0.10, 0.11 s | 0.10, 0.49 s |
| … two lost | 0.10, 0.14 s | 0.10, 0.35 s |
| … CPU s/GiB, over all three cases | 1.7–2.2 | 0.9–1.4 |

1 GiB every 5 s thus costs 3.1 of 160 core-seconds, or 2%, not counting the writing of the capture.

The table is a little unfair to copies. A node sends its own shard to itself like any other, whereas
a tuned scheme would keep the capture file as the first copy, and send 2×. Taking off a third gives
about 3.4 CPU s/GiB, which is level with 6+2. What it cannot change is 3× against 1.34× through the
disks, which set the time here. In production that is 540 GB against 240 GB a node for each checkpoint.

Restoring from shards costs more CPU, and I expected decoding to be the reason. It is not: the cost
is the same with two holders lost as with none. Six small requests instead of one is the likely cause.
Restores are rare, and checkpoints are not.

## Only reasoned about

- **A code across members** (six members' captures as the data shards) writes no data twice, but ties
  the members together, and captures differ in size. Each member protecting its own needs no agreement.
- **Keep the capture, and spread 6+1 on other nodes.** It survives two losses too, and never decodes
  for one, but stores 2.17×.
- **No sync.** Shards would often be deleted before they reached the disk. But a power cut would
  then send jobs of hours back to their leaves.

## Details that mattered

- Each shard is made from the file as it is sent, apart from the others, so a slow holder delays only
  its own, and can be raced by another node. The price is reading the file up to three times. That
  is free while it is in the page cache; for a capture larger than memory it is untested.
- A reader puts a parity cell where the missing cell belongs and decodes in place. Reading around a
  loss moves no extra bytes. A holder that is silent for 1 s is replaced, and asked last from then on.
- The code narrows to the nodes that take a shard, and so that no host has more than two.
- At first lost shards were not made again, since the next checkpoint replaces them. Now the caretaker
  [rebuilds them](../../docs/node.md#background-care-care), so that a checkpoint survives two more losses.
