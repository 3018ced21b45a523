# Jobs that end together, and cheaper regroupings

**Idle nodes go in one step to the jobs that would end last, wherever no owner's share is worth more.** [Scheduling](../../docs/scheduling.md#who-runs) has the rules.

## The problem

In a heavy night of 142 s on 96 machines, with no fault, machines had no job for 22% of the time and read checkpoints for 4.5%. For the last 30 s two jobs ran. Its record showed why:

- **The longest jobs were kept small.** One stayed on 4 nodes for 80 s. The last ran on 12 for a minute beside dozens of idle ones: its time left was judged by steps, which differ widely in length, and a regrouping by a save that its own traffic had slowed to 12 s.
- **Equal shares came in dribbles.** One or two further nodes are too few to regroup for, so they stood idle in a loan. A few more cost every job a regrouping.
- **A restore read 35 to 60 MB/s,** on links of 240, with its cores four fifths idle. A member of under 1 GiB asked for 768 KiB and waited for the slowest of six holders.
- **A gang computed on during its last save.** That work was thrown away, and took the links from the save.
- **The first save was assumed to be four times too cheap,** since every host counted as four savers though it had one node. So gangs regrouped for too little, and some saved twice, since the first save seemed to have been held up.

## The model

The forecast was given the night's networks, with rates and memory chosen so that the old scheduler took about as long as it really had: 151 s against 142, and 736 against 789 for the large night, which had faults. So it shows the scheduler's losses, but **it is fitted, and every figure below is predicted.**
It has no slow hosts, and its restores and saves already go at the links' rate, so it shows no gain from the larger reads or from standing still. *Faster* has cores 1.7 times and links 1.14 times as fast. Seconds, the mean of 12 orders of arrival:

| | quiet | faster | large |
|---|---|---|---|
| the work alone, on all nodes | 113 | 84 | 641 |
| before | 151 | 119 | 736 |
| with [room for arrivals](the-start-of-a-night.md), and the coordinator's changes | 144 | 112 | 723 |
| and idle nodes to the last, with a gain of twice the cost | 141 | 108 | 703 |
| with 1.5 times the cost, and new jobs at their full share | 134 | 101 | 711 |
| **the same with twice the cost, as kept** | **133** | **101** | **706** |

These were not used for any choice. They are means of 6 orders, or of 3 seeds of failures for the last four. *After* includes the room for arrivals.

| | before | after |
|---|---|---|
| the quiet night, 3.5 times as long | 539 | 520 |
| quiet and large, on nodes with 0.6 times the memory | 146, 789 | 138, 726 |
| three quiet nights at once, on 500 nodes | 114 | 96 |
| the production night, and its gangs | 8,166; 798 | 8,023; 322 |
| with another seed of jobs | 8,343 | 8,137 |
| with a failure every 20 minutes; no resume was late | 8,408 | 8,093 |
| the standard night on one host, at 1.5 times the cost | 196 | 196 |

## On the 96 machines

One quiet night with these changes, at 1.5 times the cost, took 96 s. It had faster plans and dealt blocks too, so **the scheduler's own gain was not measured there.**
Machines had no job for 11% of the time, against 22%. They stood still for saves for 4.5%, against 1.7%, and read checkpoints for 4%, against 4.5% of a longer night.
Gangs of four to seven restored a wide checkpoint in 3.5 to 5.5 s, against 6 to 10 s. That is still only about half of the links' rate. For larger gangs the two nights show no clear difference.

A regrouping took 6 to 9 s where 5 were assumed, so steps such as 7 to 9 nodes gained nothing. The factor therefore went back from 1.5 to 2, which has not been run there.
One gang also grew by a node while jobs were queued, and gave it back 3 s later. The coordinator does not know when a waiting job will want its new nodes, and that is not mended.

## Decisions

**Equal shares stay the rule, and the existing slack is used.** A node was always recalled for another owner only if that saved more than the giver's regrouping is worth. So a job now forgoes idle nodes only where its share would save it less than the least such worth, or is too few nodes to regroup for.
Every state that this makes is one in which the old rule would have rested. The price is that middling jobs end later: the median turnaround in the quiet night rose by about 3 s against the row without it.

**The coordinator says what it would use** (`Demand::least_growth`), and how long it has left at its own pace. The allocator could have guessed both, but two guesses that differ would hand nodes to and fro.

**Between two runs a gang grows for nothing,** by even one node, since it has nothing to save.

**A restore reads 8 MiB at a time,** through the workspace or the pool's free room, which are idle then. Buffers of its own would have raised the memory bound, and so the fewest nodes.

**A gang stands still during its last save,** for at most 15 s, which is what noticing a failure would add. It does so once, so that saves which fail cannot starve it.
On six nodes of one host with a shared link of 1 GB/s, a drain stopped the gang in 4.0 and 5.0 s against 6.4 and 6.5. That host was loaded, and a later pair gave 5.8 and 6.5, so this is no clear gain yet. It had no way to add delay, so the larger reads could not be timed there.

## What lost

| option | quiet, faster, large | |
|---|---|---|
| By time left alone, with the old rule on recalls | 155, 116, 750 against 147, 118, 760 | Nodes were lent, and then recalled for the equal share. |
| By time left alone, with no fairness at all | 145, 116, 754 against 145, 114, 737 | We had expected this to be the bound. But a job with a wide checkpoint needs a large step, and the others took each small one. |
| The last job gathers idle nodes until they are enough | 136, 105, 708 against 139, 106, 709 | Within the noise, and the median turnaround rose by 5 s. |
| Two gangs of half the size, for a job's two runs | 150, 117, 742 against 148, 118, 748 | A job seldom starts with twice its fewest nodes. |
| Moving these sizes to aligned ones | no change | |

Each pair is from the code of its time, so rows cannot be compared.

## What stands in the way

The quiet night is still a fifth above its work. Regroupings and saves take 5%, the start about 4%, and the rest is nodes that are freed in the last 15 s, when a regrouping of 5 s no longer pays. These were only reasoned about:

- **Handing blocks from memory to memory** would move them once, and not 2.3 times. But the old gang must then outlive the forming of the new one, in the same memory, and a regrouping would no longer leave a checkpoint.
- **The longest job first** would shorten the tail, but short jobs are promised to go first.
- **Waiting longer for a narrow place** idles the new nodes for about as long as it saves.
