# Racks

## The problem

Copies went to random hosts, and the first five hosts voted. Losing one rack of three destroyed 5 and 8 of 120 results, whose jobs still said `done`. Losing 4 nodes of 20 sent a job from step 468 to 0.
Losing the rack with the voters took everything.

## The rule

Five voters, three copies and a code with two parity shards each survive the loss of any two parts. So a rack may hold two parts of each and no more, and one function says how crowded a place is (`wire/placement.h`):
by the other parts in its rack, and then on its host. A new file, a repair, a capture and the choice of voters all go by it. Nodes that name no rack share one, so nothing changes for a cluster without racks.

| option | why not |
|---|---|
| Give the rack's name as `--host`. | It saves the results, but the planner then takes a rack for one machine, and counts its cores once. |
| More parity, so that a rack may hold more of a stripe. | A new format of shards. Three racks cost 1.5 times a checkpoint in any code, and 4+2 reaches that. Not built. |
| Two copies in one rack and one in another, as HDFS does. | It halves the traffic between racks, but a rack and then one node would lose files. Files are small beside checkpoints. Not built. |
| Each shard to the emptiest rack. | A gang with one member in some rack would send that member a shard of every capture. So for a wide code a rack takes its second shard as readily as its first. |

Members send shards to their neighbours in a ring, so that all get equally many. In the order of ranks, all 40 members of a rack would have turned to the first two of the next rack.
So the ring spaces each rack's members evenly (`member/shard_holders.h`). A gang with over a quarter of its members in one rack cannot hold eight shards at two to a rack, and borrows from a random sample of nodes.
In `ShardHolders`, with gangs of 1 to 520 on 3 to 13 racks of 40, no node gets more than 16 shards, where a member's share is 8.

The allocator lends equally good nodes rack by rack, the emptiest rack first. That is only a tie-break, so it never costs a job a better node or a wait. A gang that grows later is not drawn to the racks that it has.

## Figures

Real processes on three cores of a shared machine, one run each. The rack is killed and its disks are wiped, unless it says paused.

| trial | before | now |
|---|---|---|
| 12 nodes in 3 racks, 120 results | 5 and 8 lost | none lost |
| 20 nodes in 5 racks, a gang of 16, 100 results | back to step 0 | on from its checkpoint, step 457 of 769, after 4 s; none lost |
| the same, with the rack paused for good | | on from step 523 after 11 s; none lost |
| 20 nodes in 4 racks, the five founders in one, which is lost after 30 s | 0 of 20 results served | three votes had moved out; 20 of 20 served, with no `recover` |
| 9 nodes in 3 racks, a gang of 8 (`tests/test_racks.py`) | | computing after 2.7 s; five voters and three copies after 14 s |

With the paused rack, four gangs broke before one had no silent member, since the coordinator finds them one by one. One verdict on a rack's health would spare that.

## What is left

- A save may give a rack a third shard if the nodes elsewhere fail or are silent at that moment, and a file may get three copies in one rack likewise. Repair moves them apart afterwards.
- Acceptance sizes the disks for a code of 6+2. On three racks checkpoints take 12% more room than that, and on two 50% more.
- Of three racks, a small one still holds a third of everything.
- A job whose result is lost still says `done`. The count is in `GET /v1/nodes`, `harrow nodes`, the status page, the metrics and the doctor, and the repairer's log names the job.
- The rack from Slurm was tried with the variables that `srun` documents, and not on a Slurm with a topology.

## A loss of power

A kill keeps what was not synced, and its ports refuse at once. So `bench/run rack r0 --jobs 2 --gang 8 --length 60` ran once on four virtual machines, each a rack of 16 nodes, with a checkpoint every 5 s.
The one with two voters was cut off silently, and then lost its power for good. All 120 stored results were intact. Each job lost two of its eight members, went on from its last checkpoint, and was right.
They computed again after **17 and 23 s**. Each broke four gangs on the way, by taking other nodes of the dead host.

## Shards, and holders that are gone

Each member's part of a checkpoint has up to eight shards, with at most two in a rack or on a host if there are several. So a checkpoint takes 1.33 times its size on four racks or more, 1.5 times on three, and twice on two.
A gang on fewer than four hosts, or with over a quarter of its members in one rack, borrows disks elsewhere.
A holder counts as gone when its lease has ended, its port refuses connections, it has been silent for 20 s, or it passes no large messages.
