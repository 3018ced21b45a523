# Y2. A job that fitted two nodes stayed paused beside twelve

Its plan asked for 13 nodes of 16, so as to read its checkpoint within 60 s, and a rack of four was lost. At production scale such a plan asks for 343 nodes where memory needs 73.

## Cause

The planner raised `min_nodes` to keep the promise to resume, and the scheduler knew of no other number.

## Options

| design | outcome |
|---|---|
| Drop the wish, or fold it into `gang_size`. | In a busy cluster every large job would run at its floor, and resume four times too late. |
| A second number in the plan. | A node refuses a plan with a field that it does not know, and the search scores plans by the nodes that they will really hold. |
| A node reads the plan of a paused job, and rewrites its shape. | Exact, also for stored jobs. But it needs a new chore, memory to decode a plan, and a fence against the coordinator. Not built. |
| Any job that is overdue gives up its wish. | During a long night all are overdue, so this is the first option again. |
| **The shape has both numbers, and the allocator chooses.** | Chosen. Plans stay as they are. |

`shape_of` finds the floor from the memory bound and the nodes' caps. The allocator holds out for the wish, unless the sound nodes are too few, or a job that has to resume cannot have it at once. A job that runs on fewer says so.
At first such a job preempted others for its wish. The simulator's first seed showed the cost: of two jobs that wished for 7 nodes of 11, one stayed paused beside 4 idle ones.

## What is left

- Format 8 stored only the larger number, and the allocator reads no plans. But k times a member's part takes at most k times its memory, so a node with k times the stored bound takes k parts (`stored_shapes.h`).
  A member checks the true bound before it computes. This helps only if the stored bound is at most half of what a node has, and such a job's status keeps its stored `min_nodes` and `min_nodes_peak_bytes`.
- A job with snapshots on disk keeps the larger number as its floor, since the shape does not know the disks.

## Test

`KeptWork.JobsThatFitTheLiveNodesRun…` (200 seeds), `KeptWork.ANewJobWaits…` and `ShapeWithAWish.*`.

On 16 real nodes that lost a rack, the job resumed after 11 s. One that format 8 had accepted went on with 12 nodes after the upgrade.
