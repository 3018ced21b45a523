# The submission is the job, and its plan can be replaced

## The problem

A job had one plan for life, and only that plan's rewritten network was stored. So nothing could give it another: not a smaller cluster, not other arithmetic, not a new release.
The one exception was the fallback of a job with rounded splits or narrow exchanges. It was planned at acceptance, and its leaves and plan were stored three times, though it seldom runs.

## What was decided

The upload is stored as it arrived, with its options, as a third blob. A job's `Progress` can hold a `PlanNeed`: a cause, and constraints. [The format](../../docs/formats/jobs.md#a-change-of-plan) has the steps.
Each plan says which constraints to ask for if it leaves a doubt, so the coordinator knows nothing of forms. A further kind of plan needs a field in `PlanConstraints`, and a further reason a case of `PlanNeed::Cause`.

| question | chosen | the others, and why not |
|---|---|---|
| Where is the need kept? | In `Progress`. Statuses, claims and backups read that already. | A key of its own costs every status one more read, and backups a new entry. |
| Who asks for a planner? | The coordinator, which a resting job already has, and which the allocator replaces if it falls silent. It calls its own node, where it is one more waiting client. | The allocator would need to watch the planners as the waiting room does. A direct call of the waiting room would reach it before it is built, and after it is gone. |
| Who fetches the upload? | The node whose turn it is. | The coordinator's node could send it on like a client's. That moves it twice, and stalls if that node's disk is full. |
| Who commits? | The planner, in one transaction that ends the coordinator's epoch. | Handing the plan back to the coordinator takes two steps, with a third state between them. |
| What if no plan is found? | The old plan and its sums are still there. They are added up again, and the result is `Inexact`, as before. | Keeping the first result in the need would make it a second kind of result for repair and backups. |
| Are the options in the ledger? | No, in the blob. | A path for 400,000 tensors takes megabytes. |
| During the upgrade from format 8? | No submission is stored, and the exact plan is made at once by the same code. | Older nodes would leave the blob out of the archive. Forbidding rounded splits meanwhile would make circuits up to 25 times as slow ([checked splits](checked-splits.md)). |

## What it costs

- Each job that is not instant stores its upload three times until it ends, and the accepting node writes one more copy of it.
- A job in doubt now gives up its nodes, and waits for a planner: 1.4 to 2.6 s for six small jobs in a soak, of which planning took 0.2 to 0.8. In return its exact plan gets a full search, where it had a brief one.
- A change of plan is never refused for its owner's share of the disks. Its files count against the next submission.
- The source grew by about 750 lines, without tests: 475 for the change of plan, 150 for `src/prepare` and 130 for the migration. Deleting single precision from the kernels, the executor and the scheduler then took back 260 lines. The tests that ran it went with it. The sizes that it had shaped (16 lanes, half a block for a load) stay, since wide rows and the plans of format 8 have them too.

The brief search for the exact form remains at acceptance, since it decides whether rounded splits pay at all. Rough orders were considered in its place, but they can be ten times off, and the decision needs a factor of two.
Its plan and its leaves are no longer stored, and a second, full search after a refusal is gone.

## The shape of the code

`src/prepare` is what the node and the library share. Its forms were chosen through nested functions with ten `catch` clauses. They are now rows of one table in `forms.cc`, and one loop decides what becomes of a refusal.
The order is the same. Two things differ: a network's symmetry is sought once, where it was sought twice, and a refusal of the last resort no longer hides that of the network as given.
A job in one process is `src/embedded`, so the library links neither the node nor the command. That leaves its size as it was, since the linker had dropped those already.

## Plans of older releases

A plan of format 6 or 7 may have a run in single precision, a check that sampled its care, or no check of a real form. Members used to patch such a plan each time that they read it, and made the useless runs all the same.
Now a member refuses it, the job needs a plan, and `src/migration` gives the same program this release's checks. The job begins anew, which costs it the work so far. In return no plan runs in single precision.

- Skipping the useless runs would have kept that work. But the verdict would then need rules for runs without sums, for ever.
- A new search of the stored network was not needed, and would lose a user's path, slices and gang size, since such a job has no submission.
- The sums of an unchecked mirror, and of samples in lanes, are still judged one by one (`older_sums.h`). Those plans have no seed in format 8 either, so they do not show which release made them, and those of format 8 must go on.
- The member finds the need, and not the upgrade, since a backup of format 7 can bring such a job at any time.

## Tests

`Simulation.AJobInDoubtGetsOneOtherPlanAndKeepsEveryPromise` runs 1,000 fault schedules, in which several planners race for each job with the real transactions.
It fails within the first seeds if the transaction has no conditions, or keeps the done marks. It passes without the end of the epoch, since a coordinator's write also names the revision of the progress.
The epoch is ended all the same: the collector tells by it which checkpoints may yet be committed.
`tests/test_replanning.py` kills the coordinator of a job that needs a plan and has one copy of its upload left, and restores the same job from a backup.
The fault checker now wants three files on three disks at acceptance, where it wanted two.
