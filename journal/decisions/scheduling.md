# Scheduling

[docs/scheduling.md](../../docs/scheduling.md) says what it does. This says why. Every timing here was taken on a 32-core machine
that other work kept at a load of 40 to 350.

## Through the ledger, or by messages?

The allocator speaks to the ledger alone, and coordinators learn of loans from a watch. Direct calls would
save a write, but an allocator that reaches the ledger and not the nodes would then stop the cluster
(reasoned, not built). We feared the latency: a tiny job takes about eight writes. Measured over 60 tiny
jobs on 8 nodes, the medians are 7 ms from acceptance to a gang, and 17 ms from there to the result in the
ledger. So we left it.

Between a coordinator and its members there is one exchange: a member sends its whole state, and the reply
is all that it should do. There are no acknowledgements or retries to get wrong. Members report by the
clock, not by the step, and only rank 0 hears of ranges.

The coordinator never decodes a plan. Adding up the sums is given to a gang of one, whose memory is already
accounted for.

## How many jobs at once

Our first design had 512 nodes run all 40 jobs together. That is right when each node has its own
processors. With 512 nodes on 32 cores it cannot raise throughput, and each job lasts longer, and so takes
more checkpoints. We admit jobs, least work first, until there are three computing threads to a core.

`night --small` on 512 nodes with three kills; all 40 answers were right in every run:

| threads to a core | seconds | median turnaround, s | checkpoints, GB | load before the run |
|---|---|---|---|---|
| 3 | 38.1 | 14.0 | 0 | 53 |
| 16 (no limit) | 39.0 | 16.9 | 4.5 | 71 |
| 16 | 71.3 | 29.8 | 6.1 | 62 |
| 3 | 44.1 | 23.6 | 0 | 212 |
| 16 | 53.8 | 17.8 | 6.9 | 155 |
| 3 | 93.9 | 17.7 | 4.3 | 219 |

**The times decide nothing**: the other load moved them more than the setting did. Only the checkpoint bytes
go one way. The limit stays on that and on the reasoning, and `kThreadsPerCore` should be measured again
on a quiet machine with the full night. One cost is already visible: least work first leaves the largest
job for last. In the final run it waited 38 s and then ran for 49 s, to the end of the night.
(It has [since been measured](../measurements/night.md#how-many-threads-to-a-core), and is now two.)

## Finding who is at fault

The first word of a broken gang comes from a bystander. So the coordinator asks every member before it
blames any, which takes milliseconds after a kill and at most a second.

A cut link between two members raises no error, and both go on reporting. We see it as *all* members
waiting for 8 s. To find the link we considered probes between all pairs; instead the next gang's forming is
the probe, since it names the peers that it could not reach. That costs 7 s more and no new mechanism.

Seconds from the fault until a new gang has completed a step from the checkpoint. Real: `strip --small`
on 16 nodes with no spare, one or two runs each, with cuts made by nftables. Simulated: 32 runs each, with
every rank struck in turn, and restoring taken as free.

| fault | real | simulated, median / worst |
|---|---|---|
| a member killed | 0.5, 1.9 | 0.4 / 1.4 |
| the coordinator's node killed | 0.2, 1.6 | (among those) |
| a member paused | 6.1 | 4.9 / 12.1 |
| the coordinator's node paused | 10.2 | (among those) |
| a member cut from the nodes, not the ledger | 5.1 | 4.8 / 17.1; cut one way, 4.8 / 23.1 |
| the coordinator, likewise | 21.1 | (among those) |
| one link cut, one way | 16.1; 24.2 at a load near 350 | 15.8 / 16.4 |

The aim of 10 s is missed for a paused coordinator, which waits for its lease, and for the last two rows.
The run at a load near 350 resumed, but had not finished a minute later, when we ended it and kept no logs.
Computing then ran at niceness 10, so starvation by the other load is the likely cause, but it is not shown.

## What we got wrong

- **Waiting for leases.** In the simulator a killed coordinator cost 10 s where a killed member cost 0.4.
  Our first cure (9b56e35) let members resign in their coordinator's name. Then a night with three kills
  counted six recoveries, in both runs. We read that as dead nodes being lent to other jobs while their
  leases lasted. Now whoever is refused by a node that it was just talking to evicts it, which cures both:
  three recoveries in each of four runs.
- **A successor forgot that the job had been interrupted**, if its predecessor had already lost its gang.
  The job ran on, but its status never showed where it had resumed. The simulator's timing test found it.
- **Rank 0 ran ahead.** With a link cut between two others its own forming succeeded, so it completed a step
  and the job showed as resumed at 10.4 s, 7 s before that gang failed. The model had assumed that a gang
  forms as one; only the real cut showed otherwise. Now a gang starts when all have formed.

## Since then

See [sharing a full cluster](sharing.md), [uneven shares](uneven-shares.md), [idle cores](idle-cores.md) and
[why gangs broke on sound machines](busy-members.md).
