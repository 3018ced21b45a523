# One priority, and one rule of preemption

## The problem

The allocator had five cases of preemption, each with its own clock and exceptions, and an order with six standings. It counted nodes, and then picked them, so mixed caps, small disks, full disks and suspects each needed a correction to the count.
Most known issues were its waits: [N871](../bugs/N871-made-way-waits-to-the-end.md), where five variants of one case had been tried, and [N465](../bugs/N465-vain-tries-keep-a-job-waiting.md).

## What was built

- **One order** for running and waiting jobs alike: resuming, then the owner's turn, then the time at which a job is due. It does not depend on the clock, so a greedy pass over it has one resting state. That replaces the rules against taking turns.
- **One pool** of the nodes that a waiting job can have: its own, idle ones, those being given back, and others' surplus, in that order of cost. Admission claims actual nodes, so nothing is counted and corrected.
  A recall is also called off if its reason goes before the gang has stopped.
- **One rule:** a job that would be late stops those after it in the order, or ten times longer. It then stands just before its victim, which cannot take the nodes back.
- Invariants are checked after each round: no node in two loans, none lent that is dead, drained or excluded, and each job has all that it needs or else only a reason.

## Options that were not built

- **Ageing by the time waited, as in Slurm,** makes a waiting job outrank a running one sooner or later. With preemption, long jobs then take turns, and pay a checkpoint each time to end no sooner.
- **A class for quick jobs** above all others lets a stream of them starve a wide job.

## What failed

These were found in the simulator and the allocator's tests.

| first version | what happened | now |
|---|---|---|
| Any job could stop one that is ten times longer. | Jobs of 5 hours and of 9 days stopped each other in a ring, one by its rank and one by its length (seed 187). | The wait must be ten times its length too, and a job that has begun must have under 12 s left. |
| Backfill only if the job ends before the reservation. | Nodes idled for minutes for a reservation that was hours off, until an estimate drifted (seed 25). | A job may also start if it gets two minutes before it would be preempted. |
| A job that needed a suspect preempted others for each try. | They were stopped again and again (seed 504). | Only for the first. |
| A preemptor kept the name of its own preemptor. | Each stood before the other, and one was regrouped without end (bad links, seed 205). | It forgets that name. |
| A job lost its rank as soon as it overran its prediction. | Where nodes share cores, all do. | Only at ten times the prediction. |
| A job that was leaving a drained coordinator was lent nodes, and then had them recalled. | It never got free (6 of 1,000 schedules with drains). | It only claims them. |

The fault checker found one more, on real nodes. A job lost one of its two gangs, and 5 s later was preempted for a job that needed every node and was resuming too. Its new gang had made no step, and it stood still for 66 s.
A job now counts as resuming until that gang gets on, and is safe meanwhile for up to 15 s. That was not enough for a restore that takes longer, which was thrown away.
So the coordinator now says when such a gang is restoring, and the job is then safe for its whole minute. The other job can be late only if the two restores together are (`Sharing.OfTwoStruckJobs…OneIsSlowToRestore`).

## What it gains

All of N465's ten seeds pass. On eight real nodes that a long job fills, jobs of one and two nodes start in 1.3 and 1.6 s.
The standard night's length is unchanged in the forecast: 379 s against 380 s on 512 nodes and 32 cores, where the work alone takes 376 s. So in that model there was no idle tail to remove.

## What it costs

- A job that a failure stops preempts at once, if no other should end in time. It used to wait 15 s for the node to return. So a node that is back within seconds can cost another job a checkpoint and a restore.
- The least running time is five times the cost of a restart, where it was ten. A job that needs every node of a small cluster keeps half its pace beside an endless stream of overlapping quick jobs, each of which is answered within 12 s.
  From 128 nodes on, quick jobs run on the spares instead.
- A user's running job can be stopped because an earlier one of theirs waits, and counts towards their turn.

## Tests that encoded the old policy

| test | change |
|---|---|
| `OnlyJobsThatWillNotDelayAWideOnePassIt` | Its running job had overrun by 140 s with no progress, yet was to end in 100 s. It now is 100 s from its end. |
| `JobsThatPassedAStruckOneMakeWay…` | Room comes from a node's return, since the older job would now be preempted. |
| `InAFullClusterTheNewestJobMakesWay…` | The resume must come at once. Two new tests have the other side: no preemption if a job ends in time, and none carried out if the node returns. |
| `TheSuspectOfAWaitingJobIsNotLentToAndFro` | The job that was preempted gets the suspect. There is still no recall afterwards. |
| `AFailureDoesNotHandAJobsNodesToOneThatWasStruckBefore` | Of two such jobs the earlier now goes first. Both must still resume once, and then rest for 1,000 s. `AJobThatIsStruckWhileAnotherWaits…` has the two failures 2, 5 and 8 s apart. |
| `AJobThatMadeWayForAStruckOneGoesOnWithinAMinute` | The node stays away for 15 s, and not 1 s. Before the wide job is due, it now lets the small one end, so there would be no preemption to test. |
