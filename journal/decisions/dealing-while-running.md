# Dealing blocks while a gang runs

**A gang with one member to a host moves blocks from its slow members to the others, between two operations.** On 14 shared machines that took about a tenth off a lattice, and more when one machine was much slower.
[The engine's page](../../docs/engine.md#slow-members) has the rules.

## The problem

The sums of [the heavy night](../measurements/the-heavy-night.md) suggested that computing, sending and votes took turns. So every member of every gang logged each operation: when it began, how long it computed and waited, and how long the vote after it took.
Each machine also logged `/proc/stat` every second. **The guess was wrong.** Here is one exchange of `d3-plain`, in seconds:

| member | 0 | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|---|
| computing, beside its traffic | 2.52 | 2.06 | 2.08 | **4.74** | 2.79 | 2.45 | 2.59 |
| waiting | 2.27 | 2.72 | 2.71 | **0.05** | 2.00 | 2.35 | 2.21 |
| the vote | 0.01 | 0.01 | 0.01 | 0.00 | 0.00 | 0.00 | 0.00 |

- **Sending already overlaps computing.** In nearly every exchange one member computes from its start to its end, and the others wait for that one. A vote after an exchange takes a hundredth of a second. Long votes follow phases that send nothing, and are the same wait for the same member.
- **It is the same member each time.** Over 32 gangs, the sum of each exchange's slowest member was within 13% of the slowest member's sum, and mostly within 5%. A machine's slowness in the first half of the night had a correlation of 0.72 with that in the second.
- **An exchange took 1.43 times the mean member's computing.** Machines took 0.6 to 1.8 times as long as their gang's median.
- **The cores were not idle either.** A node used a third of its cores, but the tunnel and the time stolen by the host took as much again. The mean machine was idle for 28% of the time, and the tenth that were busiest for under 12%.

[Uneven shares](uneven-shares.md) did not help. New weights need a checkpoint and a new gang, which costs 5 to 10 s of a run of 40. And equal nodes were never dealt more than their share of the smallest gang, so in a full cluster there was nothing to deal with.

## Options

| option | |
|---|---|
| Fewer votes, or votes that do not wait | The wait would move to the next exchange. At most 2% could be gained. Not built. |
| Beginning a phase on part of its input | It hides a member that is late once, and not one that is late every time. Not built. |
| Gangs of machines of like speed, or first weights from the survey | The survey's rates had a correlation of only 0.45 with a machine's slowness under load. Not built. |
| Giving an exchange's result another block map than its input | It would move no extra byte. But a row in parts keeps its input and several results alive, so each value would need a map of its own, also in checkpoints. Not built. |
| **Moving the blocks at the borders, between two operations** | It serves every kind of program, and a checkpoint still has one map. It sends 1 to 5% more bytes. |

Little memory is needed. With slownesses of 0.75, 0.85, 0.95, 1, 1.05, 1.15 and 1.5, even shares take 1.5. With room for 5% more each they take about 1.14, with 10% more 1.08, and with any amount 0.99.
So a member may grow by a quarter, within its cap. Its pool reserves the addresses at the start, and touches them only once its share has grown. `peak_node_bytes` so still holds for equal shares, and `min_nodes_peak_bytes` includes the room.

## Who is slow?

This was the hard part. A 12 x 18 cylinder ran alone on 14 machines of two cores, with the variants in turn. One machine's tunnel was slow for most of that time. Seconds, one figure for each run:

| signal | runs | mean |
|---|---|---|
| No dealing | 30.4, 30.7, 26.9, over 34, 27.5, 25.5, 34.0 | 29.9 |
| 1. Computing alone, but nothing moves if the slowest member waits for a quarter of the time | 31.6, 36.1, 26.4 | 31.4 |
| 2. Computing alone, whatever the links do | 24.7, 25.3, 23.5, 28.6, 29.8, over 36 | 28.0 |
| 3. The time at which half of a member's links have ended | 26.4, 27.3, 25.8; with growth by half 27.0, 27.7 | 26.8 |
| **4. Computing, plus the time by which its links end later than most members'** | 29.8, 29.5 | 29.7 |

**These runs cannot rank the signals.** The machines changed more from one minute to the next than the signals differ. The two runs of the fourth stood beside 34.0 without dealing, and 29.8 and over 36 for the second.
Beside their own neighbours in time, the second, third and fourth each gained 7 to 19%, and the first nothing. With two jobs at their fewest nodes, one of which had no room at all, the first took 616 and 670 node-seconds against 770 and 636.
So the choice rests on how each can fail:

1. It took a machine with a slow tunnel for a slow network, and did nothing just when it was needed.
2. On real links of equal rate it would load the quick members' links, and so lose up to a quarter.
3. No member's links can end before its peers have sent. So a member that had been relieved looked ever slower, and went from 9 blocks to 3, and never got them back.
4. It tells a slow link from a slow network, and has none of those faults. If no member's load explains the time, all count as equal.

The first and third are in the history, as "Try dealing by ...".

**Its worst case** is a gang whose links are equal, and take about as long as its slowest members compute. In the model of `pace_dealer.test.cc`, with three slow members of eight, it then loses up to 11%.
It gains where the links are 15% quicker than that, and does nothing where they are 40% slower. The machines' links are tunnels on their own cores, so **neither the gain nor that loss has been seen on real links.**

## When to move

A move is made once the gang has lost as much time to its shares as the move will take. That needs no guess of how long a slow spell or the job will last, and costs at most twice the best choice. It also prefers narrow places by itself.
Moves go over one or two links each, so the estimate is corrected by what the last one took.

## What went wrong

- **The coordinator undid it.** In a gang's first seconds members touch their memory for the first time, and one seemed 22 times too slow. The coordinator then had the gang save and form again, which cost 10 s of 30, with or without dealing.
  It now leaves such a gang alone for 15 s, and afterwards counts only the gain that lies beyond the members' rooms.
- **A move was first priced at 100 MB/s or more,** and [on slow links blocks went to and fro](../bugs/10-G2-blocks-moved-to-and-fro.md). The timings above are from before that was mended.
- **The weights of a checkpoint were first a field of `Capture`,** which format 9 cannot extend. The test of the formats caught it. They travel beside the capture, in the report.

## What is left

- A gang of an aligned size does not deal, since other shares would cost it more traffic. That was reasoned, and not timed.
- A layout that fills its fewest nodes leaves no room. In a full cluster most gangs have their fewest nodes, and five of 15 jobs had under 5% to spare.
- In a balanced gang of 14 the machines were still idle for 21% of the time, against 11% under plain TCP. Each exchange of 0.7 s then waits for whoever happened to lose a core in it.
- The last bits of sums whose order follows the block map now depend on timing more often: environments, readings, eigenvalues, and products of two large tensors.

## Tests

`Dealing`, `Parts.ChangeHandsAtAnyPlace` and `SectorsTest.BlocksChangeHandsAtAnyPlace` deal at random, with tight pools, and resume from the checkpoints in between. `PaceDealer` has the policy. `tests/test_dealing.py` slows one real node, and kills it after a later checkpoint.
