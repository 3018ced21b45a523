# Saved work is never thrown away

## The problem

In format 9 a job that no longer fitted its cluster, and could not be laid out again, began again after a pause: as long as its work had taken, and at least 20 s. [That](following-the-cluster.md#when) was meant to lose at most twice what a job would lose if it knew the future.
Independent tests found six ways in which a passing cause started that timer, or became a final verdict: [M2](../bugs/9-M2-a-borrowed-node-counted-as-lost.md), [M3](../bugs/9-M3-a-sliced-job-dropped-its-slices.md), [M4](../bugs/9-M4-a-reboot-cost-the-newest-checkpoint.md), [M5](../bugs/9-M5-passing-refusals-were-final.md) and [M6](../bugs/9-M6-began-again-on-larger-nodes.md) have them.
No timer can be right, since nothing tells a rack that reboots from one that is gone.

## The rules

1. A checkpoint or a committed sum goes only when the job has ended, when it cannot give the answer, or when other work has overtaken it.
2. A job keeps what it can: its plan, else its checkpoints under another layout, else its old plan beside a fresh one.
3. "Never" and "not now" are different types.

`replacing_plan` asserts that the need does not follow the cluster, `dropping_overtaken` that the work is overtaken, and `refusing_plan` that the cause is no `NotNow`. The simulator's checker keeps its own account of each plan's work, and sees every deletion.

## How a job finishes on a cluster that has shrunk for good

| option | verdict |
|---|---|
| Only pause. | It keeps rule 1, and costs all availability: a sliced job, a sweep, or a job for environments or samples stands still until nodes come, where format 9 went on after 20 s or more. It is what happens during an upgrade, and if no plan fits. |
| Begin again once the operator has retired the nodes. | A node that is drained and stopped for maintenance looks retired. One that has died is never retired by itself. |
| Keep the sums, and lay out only the remaining slices. | It needs the same slices to fit fewer nodes, though they were chosen because nothing wider fitted. It does nothing for sweeps and environments, and drops the checkpoints of ranges under way. |
| A hidden second job. | Repair and backups would need no change, but status, cancelling, quotas, listings and the result's files all would. |
| **A fresh plan beside the old one.** | Built. It serves every kind of job, and needs no guess about the nodes, so it can begin after the usual 20 s. |

### Where the old work lies

| option | verdict |
|---|---|
| Move its keys to another prefix, and back. | A job has up to 4,096 sums in each run, and a transaction 4,096 operations. So it takes several, with states in between that a backup or a crash can meet. |
| Two sides, which plans take in turn. | One transaction, but a side is used again. A backup reads a job's record last, so it could pair one plan's sums with another's record. |
| **Each plan numbers its tasks from an offset that the job has never had.** | One transaction, and no key is ever moved or misread. Repair, drains and collectors scan the same prefixes as before, and needed no change. |

With one kept plan, a second shrink would have to drop one of two plans of which neither need have overtaken the other. So there is a list, and only one place deletes: the coordinator, when its present plan is ahead.

### What "overtaken" means

Time left is the plan's predicted work, times the share of its steps that is not saved, over the nodes that it was made for.
Two plans may have been timed with different rates, and steps are not equally dear. So to delete, the present plan must be ahead in both the share and the time, and by both its saved steps and the work that its gangs report. Its sums count only once [their holders have confirmed them](../bugs/9-M11-lost-sums-overtook-a-kept-plan.md).
Going back deletes nothing, and needs only less time left. It uses the one measure by which the plan that is left is then recorded. With a kinder measure for kept plans, two plans could each have seemed better than the other for ever.

### Nodes that come and go

The first version dropped the fresh plan as soon as the job had gone back, since the old work had overtaken it from the start. That keeps rule 1, but an independent test showed a node in a boot loop keeping a job from ever ending: each minute it went back, and then began one more plan from nothing.
Now a later plan outlives the return by ten minutes, and each round trip lengthens the wait before the next. These timers only put a deletion off. The test is `FollowingTheCluster.NodesThatComeAndGoCostTheFreshPlanNoneOfItsWork`.

### Backups

I thought that backups needed no change in how they choose between a folder's earlier item of a job and the present one. That was wrong: they counted the sums of all its plans as the present plan's, and an independent test made a last backup keep a stale job in two ways.
Each plan is now weighed with its own work, and the earlier item stays only if one of its plans outlasts all the present ones. The test is `Merging.EachPlanThatAJobKeepsCountsWithItsOwnWork`.

### What clients count

Adding the plans' counts showed "2 of 6 slices" for a job at step 0, and going back would have lowered the totals. Now the totals stay those of the first plan, and a later plan counts in proportion.
That also ends the jump of `steps_done` when a job leaves its parts for a layout with fewer steps. The price is that the counts stand still until a fresh plan has caught up, as they do after any failure.

## What is left

- A new layout makes a checkpoint's small tensors again, and a stretch of parts that was under way. Up to 5% of a run is allowed; format 9 allowed half of the work. Beyond that the old plan is kept, and the job begins a fresh one, though the layout would have saved some work. To give one checkpoint to both plans, repair would have to know it under two keys.
- For the same reason, a job that steps back to one run's narrow checkpoint begins its other runs anew, unless they have narrow ones too. Their checkpoints stay with the old plan.
- A fresh plan leaves room on the disks for the kept sums, but not for the kept checkpoints.
- The leaves of a dropped plan stay until the job ends, since the archive may name them.

## Cost

A job that needs a fresh plan computes again after about 20 s and its planning. In format 9 it waited as long as its work had taken. If the nodes return, the fresh plan's work was in vain, and has held nodes that other jobs could have had.
The disks hold both plans' work meanwhile. The code grew by about 500 lines, most of them for the second plan; the pause alone would have removed some.
