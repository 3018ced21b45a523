# Z101. A fresh checkpoint failed its checksum

**Settled**, as far as a case that was seen once can be: see [9-M1](9-M1-a-gang-overwrote-its-own-checkpoint.md). That bug needs a save within a phase on several hosts, and gives just this: gangs of any size fail at the same byte, and no shard is damaged. What follows was written before it was found.

Seen once in [791 faults](../measurements/the-closing-soak-of-format-9.md), with seed 69050. It cost 18 steps of work. The checksum did its job, and the answer was right.

## What happened

A dense lattice of width 11 was in its check, on a gang of 12 nodes of 64 MiB, which shared three busy cores and saved every second.
The last faults had ended about a minute before: one node's store had rotted, and another's disk had been rolled back.

| time, s | event |
|---|---|
| 0 | The gang saves at step 389. |
| 2.4 | It saves within that operation, at 391.1. It has just been told to stop for another job. |
| 5.0 | It saves at 392.5, and stops. |
| 8.3 | A gang of 7 breaks: "the capture of rank 10 fails a checksum before byte 5767168". |
| 10.2 | A gang of 10 breaks with the same words. |
| 11.4 | A third gang resumes from step 374, an older checkpoint. |

## What is known

The cause is not. Two gangs of different sizes failed at the same byte, and no node logged a damaged shard then. That suggests that the capture was wrong before it was cut into shards, or that both readers misplaced a record.
Rank 10 was the job's coordinator, and was neither of the two nodes that had been struck. Whether a5aaf695 can do the same is not known.

A script drained members of such a job on six clusters, which made gangs stop 79 times. No checksum failed, but it could not tell how many of those saves lay within an operation. There is no test.
