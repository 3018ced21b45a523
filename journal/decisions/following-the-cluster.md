# A running job follows its cluster

**In part superseded:** a job no longer begins again on a timer, and keeps the checkpoints that a new plan cannot take over. See [Saved work is never thrown away](keeping-saved-work.md).

## The problem

A job had one plan for life. One that needed seven of nine nodes paused for good when three were lost ([N780](../bugs/N780-plans-without-spare-nodes.md)).
One that was accepted on 8 nodes kept to 8 when there were 28, at a third of a fresh plan's pace. [A plan could already be replaced](replanning.md), but only by beginning again.

## How one plan reads another's checkpoint

A capture has no index. Its plan says where each record lies, so no other plan can read it.

| design | what it takes | verdict |
|---|---|---|
| A residual network, whose leaves are the checkpoint's tensors | A load that reads blocks of a capture in any layout, old numbers for the leaves' random factors, and a plan for each run in the ledger. A run that has not begun, or loses its checkpoint, needs a whole plan as well. Backups and repair must keep a checkpoint that is now an input. | Not built. Nor does a tensor in sectors make a leaf. |
| Each member reads its new blocks straight from the old captures | A checksum covers a whole piece, and a new block has elements of nearly every old one. So each member would read most of the checkpoint. | Not built: it does not scale. |
| Split a phase of a fresh plan at the checkpoint's step | Nothing in the layout. | Wrong guess: each layout reorders the steps of a stem, so the old tensor is usually no tensor of the new program at all. |
| **A whole new program, which passes through the old layout** | The layout must make some tensors of the tree exactly as given. | Built. |

The tree is read back from the old program, so it has the steps in the order in which they really ran (`plan/handover/lineage.h`). Each tensor of a checkpoint that took at least 0.5% of the run is *pinned*.
The new program brings it into the old layout by ordinary phases without steps, and takes it on from there. Operations are then sorted so that nothing else is live at that place; small operands are simply made again.

So there is still one plan for a job, and it is an ordinary one. `check_plan` and the memory bound hold for it unchanged, and the executor has no new operation. The old layout is turned into the new by the usual exchange, on all members at once.
A manifest keeps its key and its shards, and only learns the new names of its records. Repair, backups and the collector needed no change, and "the old checkpoint stays until the new plan has one" is the usual rule for checkpoints.

In sectors the steps and the passes are read back too, so no symmetry is sought. Only the cuts are chosen anew.

What it costs: a run that passes a pin makes two to five more exchanges, once. The old blocks must fit the new gang at that one place. And the order of steps stays, so a cluster that only another order or slices would fit makes the job begin again.

The layout is not trusted. The heir of each tensor is found again by a hash of its leaves and by its shape, the live values at its place are compared with the heirs, and every record's checksum is still that of the old position.
The checks keep their seeds and their leaves, so the sums of finished runs stay valid. A proved bound on rounding becomes the sum of both programs' bounds. A plan with a proof for norms is not handed over, since that proof is of its own program.

## With steps in parts

The same order seldom fits a third fewer nodes unless its rows run in parts. So if no plain layout fits, stretches are sought that end at the pinned tensors.
From a checkpoint in the middle of a stretch, only the stretch's input is kept: a part's value may have all the modes of the tree's tensor, and still be only one term of it. The lineage therefore follows the fixed modes.

A norm of 14 x 40 sites needed 13 of 15 nodes, and was laid out again for 10 at six of its marked places. Two were at the end of a row, and fitted in parts, in 0.3 to 0.4 s of planning, with 169 s predicted against 109 on 15 nodes.
The other four were in the middle of a row. Their tensor of 16 GiB is more than those ten nodes hold, so no design could read it, and the job would begin again.

## Keeping a narrow checkpoint

So a job that could keep its work now holds its last narrow checkpoint beside a wide one (`schedule/narrow_checkpoint.h`). If no layout takes the wide one, the planner tries the narrow one.

| question | chosen | why |
|---|---|---|
| What is narrow? | At most half of the bytes, and between two operations. | For a lattice that is a quarter more disk. The sizes are in the manifests, so no record changed. |
| How old may it be? | It holds at least half of the wide one's steps. | The job steps back after only 20 s. From an early checkpoint that would be beginning again, without the long wait for the nodes. |
| Is one ever taken? | A wide save does not restart the clock for narrow places. | With one clock, a save falls on a narrow place only by chance. |
| What if the disks are full? | At the first save without room it goes, no member is blamed, and that coordinator keeps no more. | The disks were planned for two checkpoints. To reserve room for a third would refuse jobs that run today. |

A strip of 11 x 40 on seven nodes of 512 MiB had checkpoints of 90 MiB at step 225 and of 360 MiB at step 281. The nodes were restarted with 56 MiB. The job went on from the narrow one 24 s later, and its answer was right.

It does not help if the plan has no narrow place ([Z43](../bugs/Z43-no-narrow-checkpoint.md)), or if the gang passes each while it is still saving. With an interval of 2 s, and operations of 7 s, that strip saved only within operations, and began again.

## Figures

On one host, with nodes that were held to a fixed rate, under much other load:

| case | before | now |
|---|---|---|
| A strip that needs 7 of 9 nodes loses three, one by one | paused for good | It computed again 23 s after the last loss, from its checkpoint, of which planning took 0.4 s. Without parts it began again, under a plan with 128 slices. |
| A strip is accepted on 8 nodes, and 20 more come | 2.1 steps a second | 6.3 against a fresh plan's 6.3, and in a second run 5.3 against 6.4. It stood still for under 2 s between its checkpoint and its new plan. |

## When

| question | chosen | the others, and why not |
|---|---|---|
| Who notices? | The allocator offers the cluster in the job's loan, and the coordinator decides. | Commit 17c854bf let the allocator switch to a smaller plan that acceptance had made. That knows no checkpoint, and costs every job a second plan. |
| When does a job begin again? | Once it has been paused for as long as redoing its work would take. It then loses at most twice what it would if it knew whether the nodes return. | After a fixed 20 s, a restart of a rack would throw away ten hours. The loan's running time was tried first, but the allocator forgets some of that at failures: a job that had run for 47 s began again after 29. |
| Is a faster plan sought while the job runs? | No. It saves, stops, and is planned. | The plan depends on the checkpoint, which moves on. Laying out takes about a second, so a trial layout beforehand would save little. |
| What is growth? | 1.5 times the nodes that lived when it was planned, idle, and with no job waiting. | Idle nodes alone would replan the last jobs of every night. |
| What stops flapping? | No request is repeated for the same cluster, and each stop for more nodes doubles the wait before the next. | A fixed least time between changes bounds their rate, but not their number. |

A job that begins again gives up its old checkpoints with its old plan. Keeping them would help only if it could go back, and going back is the flapping that the long wait is there to avoid.

## What went wrong

The first version refused a value whose next phase finishes a multiply's split sum. But a phase without steps may come between the two, so a value's modes are now compared with the tree's.

A later pass that reorders a symmetric tensor's legs moved a pinned one. The search for its heir noticed, and refused every such layout.

The class that makes the new layout was first named like the one that hands over a leaving node's work. The linker took one destructor for both, and the planner's node crashed, and then the next.
That showed that only planning from a submission was under the quarantine for submissions that crash a node. A new layout now is too.
