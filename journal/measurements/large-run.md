# A norm of 2.47 TB, through the loss of a machine

**On 104 virtual machines of 8 cores the norm came out right to 7e-15, in 1,048 s. One machine was destroyed on the way. The job was computing again
28 s later, and had lost 137 s of work.** It lost 300 s more through a fault of our own, which is mended below but was not run again at this size.

The network is the norm of a 17 × 17 PEPS whose bonds are 2, with one of 3 in each row and column. Its bra is in another gauge, so it is contracted in complex doubles.
Its largest tensor has 2^37.2 elements, or 2.47 TB. It is not sliced, and the largest process held 26.2 GiB. The answer is known by construction, so the job ran once, with `verify=False`.

## The attempts

We allowed ourselves two, after [the failure](../decisions/checkpoints-that-fit.md) that began this work.

1. The first was made at about 77945fe, and held its 104 machines for 24 minutes. The machine that controlled it was shut down before any record had been copied. **We do not know how it ended.**
2. The second, at c021ff4, is the subject of this entry.

## To repeat it

    harrow node --config FILE --memory 29GiB --threads 8 --checkpoint-seconds 60      # on each machine

    bench/run large 2.5TB --save .
    harrow plan 2.5TB.npz --nodes 104 --memory 29GiB --threads 8 --disk 22GiB --no-verify \
        --core-flops 50e9 --network-rate 300e6 --disk-rate 450e6 --planning-seconds 15 --seed 4 --json > plan.json
    bench/run large 2.5TB --plan plan.json --destroy-after 0.3 --address HOSTS --token-file FILE

The last command names a member once a checkpoint is complete, and we destroyed that machine.

**We chose the order beforehand,** as the second best of 60 searches of 15 s on one thread. They were predicted to take from 473 to 1,125 s, with a median of 599, and 58 had checkpoints that fit the disks.
A job that is submitted without a path gets one draw from a longer search. The search is bounded by time, so a seed does not fix its result.

## The figures

Each run was made once, with TLS. The links are tunnels that use the machines' own cores, and the cores' rates differed by a factor of 2.5. In all three runs the destroyed machine was also a voter.
The rehearsals (`350GB`) put about as much on each machine as the large run.

| | rehearsal, 5e68d3a | rehearsal, c021ff4 | **the large run** |
|---|---|---|---|
| machines; largest tensor | 16; 348 GB | 16; 348 GB | 104; 2.47 TB |
| relative error | 3e-16 | 5e-16 | **7e-15** |
| from submitting to the answer, s | 413 | 414 | **1,048** |
| the same less what failures cost, estimated | 320 | 325 | 580 |
| predicted by the cluster, without failures | 478 | 595 | 963 |
| from the loss to the first step completed, s | 45 | 32 | **28** |
| work lost, s | 49 | 55 | **137** |
| gangs that broke for another reason | 0 | 0 | 2 |
| checkpoint of each member, GB | 5.4 | 5.4 | 5.9 |
| from its start until it counts, s | 44 to 69 | 44 to 65 | 80 to 91, and 32 for a smaller one |
| sent, TB | 1.9 | 1.9 | 18.8 |
| members computing, waiting, standing still for checkpoints | 26%, 70%, 4.3% | 26%, 70%, 3.9% | 22%, 70%, 8.3% |

No sound member was taken for silent, and no sound voter was removed. Of the 28 s, noticing the loss took 7, forming a gang 3, and reading the checkpoint and making a step 18.

## Two sound members were dropped

A member needs room for the last checkpoint's shards, its own capture, and the new shards: 20.3 GiB of the 22.9 that were free. But shards do not lie quite evenly, and after the loss
a few members had up to 2 GiB less room than the median. Twice one of them was 0.3 GiB short, and voted against a checkpoint. The coordinator took it for a node with a full disk,
and went on without it, from the checkpoint before. That threw away 124 s of work, and then 154 s and a restore. A third time seven were short, and the gang only skipped the checkpoint.

| option | |
|---|---|
| Never drop a member | One disk that something else has filled would then keep a long job from all its checkpoints. |
| Plan with a margin | It costs every job nodes, and a repair can leave any surplus. |
| Ask only for room for the member's own capture | Checkpoints that cannot fit would again fill the disks to no purpose. |
| **Count as room what a member holds of the last checkpoint beyond the mean** | Other members hold that much less. A full holder refuses a shard, which then goes to the next. |

`tests/test_care.py` gives one member such a surplus. Before the change it was dropped.

## What missed its aim

[Later work](overlap.md) took up each of these.

- **Computing and sending overlap too little.** The aim was 1.15 times the longer of the two. In the first rehearsal a machine sent 145 GB, shards included, which takes 250 s at the 580 MB/s of its exchanges.
  It computed for 107 s, and the job ran for about 390 s besides its recovery: 1.55 times. Links are idle during the products at the start of the sweep, and after each exchange all wait for the slowest member.
  The next idea is to begin a phase on those blocks that have arrived whole.
- **Standing still for checkpoints** took 4 to 8%, not 3%. The widest step follows a row's end at once and needs the pool, so the gang probably waits for the capture to be spilled to disk.
- **A checkpoint counts late,** since it shares the link with an exchange. That is why 137 s were lost, with a checkpoint due every 60.
- **The predictions are 1.5 to 1.8 times too long.** The survey's short exchanges ran at 240 to 300 MB/s, and the job's long ones at 580 on 16 machines and 350 to 400 on 104.
- **The time left was too short** early on, by up to 47% after a fifth of the first rehearsal. The early steps are bound by computing, and were further ahead of their prediction than the exchanges.
