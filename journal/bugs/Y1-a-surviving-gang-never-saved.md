# Y1. A sliced job stopped saving once its first gang was lost

Two gangs computed the steps that a job's slices share. The first was lost, and no node was free to replace it. The second took no checkpoint in 70 s, with one due every 3 s, and the next kill took the job from step 515 to 93. Its status gave no reason.

## Cause

One checkpoint serves all gangs of a run, so only one gang saved those steps. That duty was part of a gang's assignment, and was never given again.
The simulator missed it because its model members ignored the flag, and all saved. They now honour it.

## Fix

The duty is derived from the gangs as they are, whenever the coordinator staffs the job, and reaches the members as the interval in their orders (`coordinator/saving.cc`). So it also works with members of format 8.

| who saves | why not, or why |
|---|---|
| Every gang | The cost grows with the number of gangs, and all but one checkpoint are thrown away. |
| The furthest | Gangs of equal pace overtake each other all the time, and each new saver saves at once. That comes to the same. |
| The oldest | A slow oldest gang leaves the others' lead unsaved without limit. |
| **The oldest that is within an interval of the furthest** | Chosen. It needs no state, and at most two intervals are unsaved. |

These were weighed by argument, and only the last was built.

Three faults of the same kind were found by reading, and mended with it:

- A gang that was behind the shared checkpoint could not stop at a notice. Each of its saves was discarded as useless, and only a useful one ended a gang.
- A gang that left the saving to another was taken to be late with its checkpoint, and had its links tested for that.
- A job whose saves neither failed nor came, as within one long operation, gave no reason. It now says that a checkpoint is overdue.

## Test

`KeptWork.SomeGangSavesWhatTheSlicesShare…` (200 seeds), `…OneCheckpointServesAllGangs…`, `…AJobThatSavesNothingSaysSo` and `…AGangThatIsBehindTheSharedCheckpoint…`.
