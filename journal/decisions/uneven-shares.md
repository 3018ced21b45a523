# Uneven shares

**A gang's blocks are dealt by weights, chosen from its members' caps and measured speeds. The last ranges of a job
are run twice if their gang lags.** [Scheduling](../../docs/scheduling.md#uneven-nodes) has the rules.

## The problem

Every member had the same number of blocks, and every exchange waits for all of them. On 32
[separate machines](../measurements/separate-machines.md), whose zgemm ran at 76 to 123 GFlop/s, 31 members waited most for the same one.
And the planner knew one size of node, so a large node among small ones was used as a small one.

## Figures

*Before* is the same code with `kLeastGain` and `kLeastLag` set out of reach. A slowed node was stopped and continued
from outside, as `bench/run --slow` does. Seconds, one figure for each run; every answer was right.

| | before | after |
|---|---|---|
| `strip` on 32 two-core machines as they came, in alternation | 38.3, 37.1 | 35.7, 31.8 |
| the same, with one machine's node running a third of the time | 42.0 | 33.7 |
| `strip` on 8 nodes of one host, one slowed 3 times; side by side, at a load of 150 to 220 | 192 | 133 |
| `slices --small` on 6 nodes, one slowed 10 times; side by side, at a load of 190 to 290 | 11.1, 17.6 | 11.4, 15.1 |

The machines were uneven by themselves: in the second run, eleven were found 1.2 to 2.0 times as slow as a sound one, 5 s into
the job, and waiting fell from 51% to 44%. The throttled node measured only 2.2 times as slow, beside another at 2.1,
which is why it cost so little before.

The last row shows no clear gain: so short a job has short ranges. In the simulator, a job of 40 ranges on 8 nodes, one of which
would need 350 s for its range, ends within 75 s. An even, quiet host was not timed before and after.

## Decisions

Only the chosen options were built. The others were reasoned about.

**Weights, and not work stealing.** A block's owner must be known to every sender before the exchange starts, and a
member's pool is sized for its share before it computes. Stealing would break both. Weighted consecutive ranges keep
both, and even weights give exactly the old map. The price is that a change needs a checkpoint and a new gang.

**Whole blocks.** With two blocks to a member, weights in proportion to speed hand some sound member a third, and the gang
gets slower. So the coordinator finds the shortest time in which whole blocks add up to the job, for the block count that
most of the work has, and judges the gain by the real deal.

**The signal is time for each flop on blocks,** against the other members in the same seconds. Waiting time names only the
slowest member, and not by how much. The survey's rates are by host, 20% noisy, and miss a node that slows down later.

**Rooms are found at acceptance,** by bisecting the real memory bound for each size of node. The allocator and the
coordinator then only add integers, and never decode a plan. Each member still checks its own bound before it starts.

**Pooled planning.** Teaching the layout search about several sizes of node would touch all of it. Instead a large node is
shown to it as several small ones, with the real number of cores. The predicted time is multiplied by the
unevenness of the deal, and the better of the two plans is kept. This wastes some memory: a node of 256 MiB counts as four
of 64, though it has room for about six times the blocks.

**A duplicate is disposable.** If both gangs saved checkpoints, one would often be behind the other's, and "only the work
since the checkpoint is redone" would lose its meaning. So only the first gang saves. Exactly-once needs nothing new: one
coordinator sees both gangs, and the sum's key is written only if absent, as before.

## Wrong guesses

- **That three spells in a row, at 1.75 times, would keep a crowded host quiet.** One full night on 512 nodes, with a load
  of 150 to 220 on 32 cores, dealt five gangs again for nothing. Members took 1.9 to 4.9 times as long as their peers for
  four seconds and more. The likely cause is uneven run queues, so members now report their waits for a core, and on a
  crowded host those do not count.
  Since then a gang of 64 ran for 78 s at a load of 300 to 500 and was left alone. The night has not been checked again.
- **That a gang's step is known now.** With over 64 gangs, rank 0 reports once a second. In the simulator's job on 1,000
  nodes, dozens of sound gangs in their last range seemed to lag. Time is now counted up to the last report, and none does.
- **That the engine would be the hard part.** It needed no change but the map. What failed first with real mixed caps was
  forming a gang: a member's cap had become part of the gang's name, so no two sizes of node recognised each other.
- **That only the cap matters.** Status promises that no member holds more than `min_nodes_peak_bytes`, and a sound member
  of a re-dealt gang could. Where all caps are equal, no member is now dealt more than it would have in the smallest gang.

## Left

- A member whose link alone is slow is not noticed, nor is a slow node that runs a job of one range by itself.
- A node that is dropped as slow goes back to the pool, and the next job has to find that out again, in about 5 s.
- So a gang of equal nodes at its fewest cannot unload a slow member, and needs a spare.
- A node that is faster than a third of its gang gets no extra blocks for that.

## The rules in detail

- **Different memory caps.** A node's *capacity* for a job is the largest share of the blocks that fits its cap, and that it could restore within the promised 60 s.
  Some nodes can run a job if their capacities add up to the whole. A plan's `min_nodes` counts the cluster's largest nodes; smaller ones serve too, in greater numbers.
- **Stragglers.** A member is a straggler if it takes 1.15 times as long for a block as its peers, for about four seconds in a row. Between nodes of one host the threshold
  is 1.75. At the next checkpoint or range it is replaced by a spare, or given fewer blocks, if that saves 8% of the time and repays the change twice over.
- **Speculative execution.** When no range is left to hand out, one that has taken 1.5 times the usual time is also given to an idle gang, from its last checkpoint.
  The first copy to finish is committed. The second copy takes no checkpoints, and gives up its nodes as soon as anything else needs them.
- **A race to resume.** A gang that has computed nothing 20 s after it was given a checkpoint, or after the plan's time to restore if that is longer, gets such a second copy too,
  on any nodes that can hold the job, and another if that one is lost. Whichever resumes first goes on alone. So a very slow node is left, and on a busy host no restore is thrown away.
  A gang of several nodes is not raced if each has over 256 MiB to read, since that would slow it further.
- **A member that is slow to restore.** A gang that is so late, and has no racer, goes on without a member that takes three times as long for a byte as any other.
  That holds for up to two members, if the job can do without them. On an overloaded host or a slow network no member stands out, and none is left.

Two kinds of straggler are not noticed: a member whose network link alone is slow, unless [the job's pace collapses](../../docs/scheduling.md#gangs-that-hardly-get-on), and a slow node that runs a job of one range by itself.
