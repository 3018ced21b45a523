# Checkpoints that fit the disks

A norm of 2.47 TB ran for 647 s on 100 machines and then lost all its work, because none of its checkpoints had fitted. In a
smaller trial a plan that wanted 58.7 GiB of each node was accepted on disks of 8 GiB. It filled them, the voters' too, kept nothing,
and showed `running` with no reason. There were three separate faults.

## The plan did not know the disks

| option | |
|---|---|
| refuse the job | Most jobs see no failure, and their users would rather have the answer. |
| give the disks to the search for an order | Plans are cached by the cluster's shape, and free space changes. Only reasoned about. |
| decide wholly at run time, skipping what does not fit | It cannot ask for more nodes or warn in time. And a place that fits all but one member would get that member dropped. |
| **fit the finished plan: narrow places first, then more nodes, then a warning** | `plan/checkpoint_places.h` |

Narrow places come first since they cost nothing. A 16 × 24 norm on 14 nodes of 26 GiB wanted 67 GiB of disk on each. With 23 GiB it
keeps the ends of its rows, wants 16.8 GiB, and is predicted to resume in 99 s instead of 193.

Nodes say what they had free when they started. A fresh figure would cost a call to every node for every job. A stale one does little
harm: places are given up only while enough others remain, and a job with a warning keeps all its places and tries them.

## Each member looked only at its own capture

A member checked that its own file would fit, wrote it, and found out about the shards when their holders were full. Now it also needs
room for as many shards as it sends, and the gang votes before a byte is written. Nodes that share a file system would each see the
same free space, so where there is any doubt they really take the room until the vote is over.

## Reserved room was not reserved

Scratch files were sparse, and the file system's free space was read at most every 10 s. Eight shards that arrived together each
saw the whole of it, and so they ate the ledger's reserve. A file is now allocated when it is created, 4 MiB at a time, with a look at the
file system before each step. The reserve rose from 256 MiB, which etcd's logs alone can take, to 1 GiB.

## Rates

A job that arrived before the first survey was planned on nominal rates, and then kept its hosts too busy to be surveyed. A node's first
submission now waits for up to 15 s, if the cluster is idle and has no rates. Only the first, since some clusters can never be measured.

## When full disks prevent a checkpoint

- Full disks can prevent checkpoints, and the job's `reason` then says so. That takes more than two full members; or a full member that is alone and can get no other;
  or a full member that the gang needs, whose part of a tensor is in over 2,048 pieces of under 32 KiB.
