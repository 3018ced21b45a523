# Z80. One full disk stops the checkpoints within a long operation

**Settled** by [9-M8](9-M8-one-full-disk-stopped-saves.md). What follows was written before.

Found by [the closing check of old faults](../measurements/closing-check-of-old-faults-in-format-9.md). Format 8 does the same.

## How it showed

The reproducer of [S10b](S10b-one-full-disk.md) fills one disk of a gang of six. On a host at a load of 257 one product took minutes, and the job computed for 60 s unsaved. Its `reason` said so.

| pace | `a5aaf695` | `080f0045` |
|---|---|---|
| About two steps a second | 2 s unsaved | 3 s unsaved |
| `HARROW_MAX_FLOPS=1e8`, so that one step outlasts the watch | all 60 s | all 60 s |

## Cause

A member may save without its disk only after a capture of its own was `unwritten`. `MemberSupervisor::captured` does not count one that was skipped at a place that the plan has not marked, since the disks are not planned for those ([S10c](S10c-long-operation.md), [N423](N423-unsaved-without-a-reason.md)). So by the code, saving goes on only at the next marked place.

## Why it was left

The work at risk is that of one operation, the job says so, and no answer changes. A fix would have to tell one full disk from disks that are all too small for such a checkpoint. None was tried, and no test has a single full disk within a long operation.
