# Checkpoints at the speed of the hardware

On 16 machines with 4.3 GiB of checkpoint each, a gang stood still for 10 to 15 s to write one, it counted only 50 to 89 s after it began, and
resuming from it after a power loss took 55 s. The disks write 0.45 GB/s and the links carry 0.57, so 15 s would do for saving and 10 for restoring.

Each member copied its pieces to a file, and one thread then read that file three times to make the shards, and once more to check it. With the pool
taking most of the memory, those reads came from the disk. A restore asked for 768 KiB at a time, and waited for each.

## Computing while a checkpoint is saved

Steps run in place, and the memory cap has no room for a second copy.

| option | |
|---|---|
| write the file on all threads | The page cache is soon full, so the gang still stands for as long as the disk takes. |
| fork, and let the kernel copy on write | The copies are not bounded, and a node has many threads. |
| pin the pieces, and always write them to a file in the background | The gang goes on, but the disk writes 2.33 times the capture where 1.33 would do. That is at most 57% of its speed. |
| pin them, and send only from memory | One paused holder would hold up the gang for as long as it keeps a piece pinned. |
| **send from memory, and spill to a file only if the pool needs the room** | `execute/capture_image.h` |

The first four were only reasoned about. What makes pinning cheap is that a phase never changes its input, and only frees it. So the whole mechanism is in
the pool, and no operation knows of it. Pinned pieces count as free, which they will be with no help from any other node. So the proof that an exchange cannot
deadlock, and the memory bound, stand as they were.

Checksums are taken before the gang goes on, on all threads, which is one pass over memory. The senders could take them for nothing. But if some later kernel did
write into its input, the checkpoint would then hold wrong numbers with right checksums.

## Several threads

Threads could each have sent one shard of the same capture, but they would share its holders and its fate. Instead a capture is cut into sections of at least 128 MiB,
and the store treats each as a capture of its own. The store's code did not change. A section is synced while the next is sent, its holder checks it while it is still in the
page cache, a failed holder costs one section, and its memory is free as soon as it is done.

Holders used to be drawn at random. On 24 machines with slow links one then received far more shards than the rest, and the gang waited 15 s for it. Now
they follow a rotation of the gang, so that all links and disks get the same.

There is one stream for each two compute threads. More would each get so little of a slow link that their holders would be taken for slow, and raced by others.

## A mistake

The first version refused an empty read just past a section's end, which the padding of the last stripe makes. The store blamed the holder, tried the next, and after two
rounds settled for three plain copies, which have no padding. Every test passed. It showed only as disks that were fuller than planned. An error in reading a capture now ends
the attempt, and is not held against any holder.
