# Z43. A plan without valleys has no narrow checkpoint (open)

Since format 10 such a job [keeps its wide checkpoint](../decisions/keeping-saved-work.md) while it begins a fresh plan, so this costs time only if the nodes stay away.

A job that must go on with fewer nodes may need [a narrow checkpoint](../decisions/following-the-cluster.md#keeping-a-narrow-checkpoint). In [one trial](../measurements/faults-after-proofs-and-slow-saves.md#the-narrow-checkpoint) a strip of 11 x 24 saved none for six rows, and a strip of 10 x 12 none at all.

## Cause

The plans had no narrow place. A sweep turns at the end of a row, so its narrowest tensor lies inside a phase, where nothing can be saved. The layout cuts a phase there, at a *valley*, only

- if a node takes over 5 s to restore, or else
- if the tensor has at least 128 MiB and the stem is predicted to take at least 10 s, and then in every fourth phase at most.

The strip of 10 has 64 MiB. That of 11 was evidently slowed by `--max-flops`, of which the planner knows nothing. Run again so, on seven nodes of 512 MiB with an interval of 4 s, it saved at the trial's very steps:

| nodes | predicted | took | narrow checkpoints, of 527 steps |
|---|---|---|---|
| `--max-flops 8e8` | 5.9 s | 140 s | at steps 109 and 439 |
| and `--core-flops 8e8`, so that the planner knows | 151 s | 100 s | at steps 115, 203, 291 and 379: every fourth row |

These are single runs, at loads of 100 to 200. The second took a narrow checkpoint every 88 steps, which is the spacing of the valleys. So neither the clock nor a gang that was still saving was at fault, as had been suspected.

## What is left

An unsliced job must begin again if the remaining nodes cannot hold its wide checkpoint, and

- its largest tensor has under 128 MiB, so that the remaining nodes are tiny; or
- it was predicted to take under 10 s, so that little is lost unless the prediction is far off; or
- it has not passed its first valley, or has doubled its steps since its last.

Valleys for every job would cure the first two. [Each costs 5% of its phase, and half a MiB of the memory bound](../decisions/preemption.md), and they would change the plans of all small lattices. That was not done.

## Tests

`CheckpointPlaces.ALongSweepOfALargeTensorHasNarrowPlacesAllAlong`, and the expected failure `ALongSweepOfATensorOfUnder128MiBHasNoneYet`.
