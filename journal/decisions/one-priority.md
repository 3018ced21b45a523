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

## The rules in detail

- A job that is to be preempted first has its *least running time*: five times what saving and restoring it costs, and at least 5 s. A job that will end within that time is left to. Neither holds against a job that a failure has stopped, which is due within 15 s. But a job that is itself resuming first finishes its restore, within its own 60 s.
- A job stands just before one that it has preempted ([N1010](../bugs/N1010-newer-jobs-passed-a-preempted-one.md) has the later exception). So where two long jobs do not fit together, one waits until a node returns or a job ends. They do not take turns.
- A job that has overrun its prediction is judged by its own pace.

**Fair shares.** The remaining nodes go to the running jobs, equally between users. A job keeps more than its share until another needs the nodes, or would save more than that least running time by them.
A share is moved by up to an eighth to a size at which the job [sends much less](cheaper-exchanges.md#gang-sizes), such as 32 in place of 31.

**A recall has a deadline** if another job waits for the nodes. The gang then saves after its next operation or stage. If it has not done so in 15 s, it is stopped for a job that is resuming, and loses what it had not saved.
For any other job it also gets the time of a regrouping, and all the time that it has lost in this way since it last saved. So a job that can save nothing still ends.
No work is thrown away for a drain, or so that another job can grow.

| | |
|---|---|
| A waiting job | says why it waits. Its `starts_in_seconds` comes from playing the present queue forward, so a later submission can delay it. |
| Spares | A cluster of 128 nodes keeps one from long jobs, and one of 256 or more keeps two. They replace a failed node at once, and run *quick* jobs: those with under 5 s of work. |
| Racks | Idle nodes are lent rack by rack, the emptiest first, so that a gang spans few. |
| Planning | A busy cluster [plans jobs for fewer cores](sharing.md), since a smaller gang sends less. If no node has the memory to [plan a submission](../../docs/node.md#the-queue-of-submissions), one is recalled meanwhile. |
| Partial sums | stay on the disks until their job ends. So a job begins only if its sums fit beside those of all that have begun, in the room that is free now. One whose result has up to 2 KiB never waits for that. One that has had no nodes for five minutes keeps only the room that it has filled, and may have to wait for the rest. |
| A small disk | is lent last to a job whose sums it could not add up, and not at all if it is too small for the work that is left. |
| A full disk | is lent only to a job that has too few other nodes, unless most are full. A disk is full when it has less free than the node's memory cap, or than an eighth of itself if that is less, and until it has twice that. A cap above 1 GiB counts as an eighth of itself, or 1 GiB. |
| Nodes that share cores | The allocator lends only as many as put two compute threads on each core, or 32 a host if that is more, so nodes may be idle while jobs wait. Quick jobs are exempt, and so are narrow ones that would outlast the queue. A job that is due starts beside those that it could preempt. Single-threaded nodes [balance themselves over the cores](idle-cores.md). |
