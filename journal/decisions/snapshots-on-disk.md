# Snapshots on disk, and what a checkpoint leaves out

**The problem.** All environments of `strip`, on 64 nodes of 128 MiB, had not finished after six minutes, against 22 s for the norm. Its snapshots were in
memory alone, and every checkpoint saved them all again: 510 GB against the norm's 12.

## Where the time went

A profile of a strip of 10 × 50 on four nodes, which gives each about the same share, and of the first minute of the whole job on 64:

| cause | figure | what was done |
|---|---|---|
| Rows that are computed again | 2.85 of the 6.85 norms of flops | snapshots on disk: 1.4 of 5.4 |
| Checkpoints | up to 3.25 GiB each, against 1 GiB for the norm | they leave snapshots out: at most 1 GiB |
| Each report of progress counted the steps of the whole program | 4 to 7% of the compute threads | running sums, kept for every 256th operation |
| Planning built four whole programs to choose the spacing | 14 s | the spacing is chosen by dry runs: 8 s |
| A Gradient takes one step in each pass, and its product packs both operands | the time of 5.5 norms for the flops of 3 | nothing: a kernel for thin products would save about a tenth of the job |

Our guess had been that checkpoints alone were to blame. The third row had gone unseen because a plain job's program is a fifth as long.

## The options

| way | why not, or why |
|---|---|
| A checkpoint refers to the shards that earlier ones wrote | It would have saved about half, since the snapshots nearest the sweep are new each time. Repair, draining and collection would all have to follow chains of manifests. |
| Each snapshot is a coded checkpoint of its own, which any gang can read | The only way that serves jobs of any length. But it needs slots in the ledger, and coding and sending a snapshot costs about a third of computing it again. |
| A plain file on each member's disk, lost with the gang (chosen) | Nothing outside the executor knows of it, except for its room. |

We had rejected the third as a second kind of recovery. It needs no second program, though. A new gang walks the same program up to its checkpoint, and repeats only
the operations that lead to what is missing. It so holds a part of what the first gang held at each of them, in the same places, and the memory bound covers it.
Once that exists, snapshots in memory can be left out of checkpoints in the same way.

**What it costs.** A failure now costs up to one forward sweep besides the work since the checkpoint, and the job shows no progress meanwhile. Promise 4 allows 60 s, of which 15 go to noticing.
So the planner leaves values out only while the predicted time to get them all back stays under half of the rest, 22.5 s. In a longer job the outer snapshots are in memory and saved,
as before, and only the stretches between them use the disk. A gang that is over twice as slow as predicted can still be late. Changing a gang on purpose costs the same, and the coordinator counts that.

## Planned

For 64 nodes of 128 MiB on 32 cores, with 500 MiB of disk, of which snapshots may take half:

| | flops, in norms | largest checkpoint | on each disk | to compute again |
|---|---|---|---|---|
| `strip`, before | 6.9 | 3.25 GiB | | |
| `strip` | 5.4 | 1 GiB | 177 MiB | 18.5 s |
| `strip --plain`, before | 6.0 | 1.13 GiB | | |
| `strip --plain` | 4.6 | 128 MiB | 213 MiB | 6.5 s |

[The measured times](environments.md#measured) are with the others. A gang reserves its file before it begins. With all disks filled, a job paused with the figures, and went on when they were freed.

**The next idea** is the second option, for jobs in which one phase takes longer than the 22.5 s.
