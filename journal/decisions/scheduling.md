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

## Every failure and its remedy

| failure of a member | how it is detected | what follows |
|---|---|---|
| It dies. | Its connections close, and its port refuses new ones. | Its lease is ended at once, and it is excluded. |
| It is paused or cut off. | It sends no heartbeat for 5 s; [up to 10 s](busy-members.md) beyond 128 nodes. | The same. It first gets up to 20 s more if its peers still receive data from it, or if its host is starved: more than two members there are late, while others report. |
| One of its threads, or its disk, hangs. | [Its own node notices](../../docs/node.md#hangs) in 15 s, and gives up its lease. | As if it had died. The same holds for a coordinator and the allocator. |
| Its disk is very slow. | It reports that it has [lost 12 s](../../docs/node.md#hangs) waiting for the disk. | It is excluded, unless two others already are for the same reason. If the other live nodes could not hold the job, it is let back, and stays until there is a better node. |
| A compute thread loops without end. | A block exceeds [its budget](../../docs/node.md#hangs) of processor time; or all other members have waited 45 s for it, unless it is rank 0. | It is excluded. If three members exceed their budgets, the job fails. |
| The same, but the loop ticks. | A member reports [an overrun](../../docs/node.md#hangs), and any others have waited 8 s for it. | It is excluded. That never fails the job, and the limit doubles each time, since the numbers may only be slow. |
| A link between two members is cut. | No member receives a byte for 8 s. The next gang then fails to connect, and names the link. | One end is excluded. |
| A link drops large packets, loses many, or trickles. | The gang's pace collapses, or its checkpoint is late, and [its links are tested](../../docs/scheduling.md#gangs-that-hardly-get-on). | One end is excluded. If a slow one comes back because the other live nodes could not hold the job, it stays, and the job's `reason` says so. |
| A link damages data. | A checksum fails. | The end with more bad links is excluded. |

| failure of storage | what follows |
|---|---|
| A node that holds a file is slow or silent. | Another holder is asked, or another node gets the copy. |
| A member cannot read a checkpoint, though its holders do not report it lost. | That member is excluded. With a third such member, or a fourth such gang, nobody is, and the checkpoint is set aside. |
| A checkpoint cannot be read without holders that are away. | It is set aside, and stays in the ledger. The job waits up to 35 s, paused and with the reason, and then goes on from what it can reach. If they return before a later checkpoint supersedes it, the job goes back to it. Once the job has passed it, and two checkpoints in a row find no room, those behind it go. |
| A checkpoint is lost, on its holders' word, or what they send fails its own checksums twice. | The range starts again, from the checkpoint of the work that all slices share if there is one. |
| Each holder of the job's network or plan is dead, or answers that it has no copy. | Nobody is excluded. The job pauses, returns its nodes, and says what to do. It keeps all its work, and goes on as soon as a holder has a copy. |
| A member cannot fetch a committed sum. | It is excluded. After three such members the sum is set aside like a checkpoint, with all others that have no live holder. Their ranges are computed again, at once if the holders answer that they are gone. Each stays in the ledger until a new one replaces it, and is used if a holder returns first. |
| A member's disk has no room for an input or a sum. | It is excluded. |
| One or two members have no room for a checkpoint. | They are excluded, if the job can do without them and has more work left than it would redo. Otherwise they send their captures from memory, while the gang waits as far as it must, and hold no shards. Rank 0 cannot do that, so it is excluded once, and comes back at another rank. What a member holds of the last checkpoint beyond its share counts as room. |
| A third node's disk is full before the job has saved any more work. | The job pauses, says how much room it needs, returns its nodes, and tries again every 5 to 20 s. |

| failure of control | how it is detected | what follows |
|---|---|---|
| The coordinator dies, is paused, or loses the ledger. | Its port refuses a member, or its lease ends. | The allocator names a successor, which forms new gangs. |
| The coordinator reaches the ledger, but not its members. | It loses three members and hears from no other, or gang after gang fails for 10 s, or its node fails a gang's test of links. | It asks to be replaced. |
| The coordinator keeps its lease, but cannot claim its job or commit. | It commits every 4 s even without news, and the allocator has seen nothing for 20 s, or 10 s of a new job. | The allocator names a successor, which excludes that node. |
| The allocator dies, or loses the ledger. | Its lease ends, or its own request fails. While a job runs, it writes every 4 s even without news. | Another voter takes over. Running jobs do not notice. |
| The ledger stalls. | A member's read fails. | The member retries for up to 20 s. |
| Too few nodes are left. | The allocator counts them. | The job pauses until there are enough, and says how many it needs. |
| Gangs keep breaking, for any cause. | Three have broken, without two calm minutes between. | The job goes on, and its status gives the count and the last cause. |
| The job has an error that any node would meet. | It occurs twice. | The job fails with that error. |

### Gangs that hardly get on

Heartbeats are small, and get through links that no real work does. So the coordinator also takes each gang's pace, every 4 s. A gang is *ailing* if it is five times slower than its job has been,
or twenty times slower than predicted, or if its checkpoint is 10 s late. That may be no fault at all, so it only has the gang's links tested, at most every 6 s and at last every 24 s.

Each member echoes 1 MiB with itself and with up to eight peers, those that it waits for most. In a gang of up to five it does so with five other nodes too, the *witnesses*. A link is bad if it takes over half a second in two tries,
and twenty times as long as the faster links and as either end takes to reach itself. None is, if even the faster ones take a second; and none that carries anything, if an end takes half a second to reach itself. So neither a network that is slow throughout nor an overloaded host blames anybody. A member is excluded if it is at the end of a bad link within the gang,
or of more than two to witnesses. At most two are until the job has saved more work, and further ones only at doubling intervals.
If all links are fast, and yet every member has only waited for 16 s, the gang is formed anew, with new connections.

A gang that has shown no progress at all for 45 s is mentioned in its job's `reason`, and so is a node that has been adding up the sums for 5 s.

## What the simulator covers

`schedule_test` is a deterministic simulation. It runs the real allocator, coordinator and transactions against modelled members, through
10,000 seeded schedules of kills, pauses, partitions, full disks, transactions of unknown outcome, and lost, duplicated and late messages.
Another 8,000 add hung threads, nodes of different sizes and speeds, drains, links that are bad but not cut, commits that never land, small disks, or jobs that can save nothing.
In 250 more, endless jobs fill the cluster and one or two nodes fail for good. The struck jobs must go on within 60 s, and no jobs may take turns.
