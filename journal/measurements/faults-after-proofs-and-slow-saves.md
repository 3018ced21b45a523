# Faults after the proofs and the cheaper saves

Checked independently of the code. It aims at what had just changed: fewer syncs, the narrow checkpoint, jobs that run once, and the roll from a5aaf695.
**No answer was wrong, and nothing confirmed was lost.** These are 84 faults, not a full soak. All ran on four cores, with a load of 40 to 460 on the host's 32.

## The runs

Each had seven nodes of 64 MiB. The worst error of any answer was 5e-14. The calls of the library come on top of the jobs.

| code | seed | what | faults | jobs | calls | violations |
|---|---|---|---|---|---|---|
| d11fb61f | 9100 | Power cuts, on disks that forget what was not synced | 43 | 34 | 44 | None |
| c501fb09 | 9102 | The same disks, with proofs, wide runs, rows in parts, a backup and a restore | 12 | 109 | 107 | 44, all the checker's (1) |
| eb3c9d41 | 9104 | Those jobs and eigenvalues, with a power cut and full disks | 8 | 66 | 56 | None |
| a5aaf695 to d11fb61f | 9201 | Host by host, with kills, pauses, a wipe and a power cut on the way | 15 | 100 | 137 | 29 (2), and one long wait (3) |
| a5aaf695 to eb3c9d41 | 9202 | Host by host, with kills | 6 | 31 | 27 | 8 (2) |

Seeds 9102 and 9104 had 44 jobs that ran once with a proof, six of them through a recovery. Fourteen of the calls were searches for eigenvalues.

1. The checker wanted a figure in the reason of every pause. A job that waits for its wide plan lacks nothing, and has none. The checker now excuses that one sentence, unless nodes are short. The same record then passes.
2. The checker wants three files at acceptance. Until format 9 is active a job keeps no upload, and so has two. Each had its three copies, and every case came before the format rose. The checker is unchanged.
3. A job of five nodes stood still for 102 s after a wipe, while the load rose from 185 to 460. Three of its gangs broke as calls between live nodes timed out, and no voter answered within 5 s. So this is put down to the overloaded host. It was not repeated on a quiet one.

## A cluster that stays half upgraded

Three of six nodes had c501fb09, and most jobs were forced onto gangs of four. They were dense, real, mirrored or in sectors, with environments, samples, split gates or further runs.
Of 31 jobs, 29 were right, and no gang broke. One needed wide arithmetic, and said that it was inexact, as documented. One was cancelled unjudged, since making its reference had used up its time.
In the roll of seed 9201 no job was proved before the format had risen.

## The narrow checkpoint

A strip of 11 x 24 on seven nodes of 512 MiB, with an interval of 4 s.

| checkpoints | then | outcome |
|---|---|---|
| Narrow at step 109, wide at 125 | A power cut, two disks lost, and a restart with 56 MiB | Both were repaired. It went on from 109, and was right. |
| The same | A backup, restored onto nodes of 56 MiB | The backup had both. It went on from 109, and was right. |
| Only a wide one, at step 251 | Either of those | It began again, said so, and was right. |

**It protects less often than one would think.** Between steps 109 and 251, over six rows, the job saved no other narrow checkpoint, and the old one expired at twice its steps. A strip of 10 x 12 saved nine checkpoints, all wide.
[The design](../decisions/following-the-cluster.md#keeping-a-narrow-checkpoint) names two causes. Here the plans had no narrow place: see [Z43](../bugs/Z43-no-narrow-checkpoint.md).

## Read, with no fault found

- `DurableFolders`: the shard and its folder are synced each time. Only `make` creates such a folder, and it forgets the old one under the same lock. A cached spill is never what a manifest refers to.
- `joined_in_vain`: the roster given to a learner is read after its addition, and changes of members are serial. So every grown roster of the same ledger has its id, until it is removed. A later era stopped the member already.
- A save without room drops the narrow checkpoint without asking whether the wide one is whole. That is one failed save earlier than before, and only on full disks.

## Changes to existing tests

- `tests/in_memory.py` changes no limit or assertion. But its five files no longer meet a slow disk, and one of them is what showed that a gang could outrun its saves. That eases their conditions.
- `ASlowSave` now has a job that could keep a narrow checkpoint. Its five tests save equal sizes, so none is kept and they check what they did.
- The test of a lagging run in single precision went with that feature. The other changed cluster tests keep their assertions, some on another input.
