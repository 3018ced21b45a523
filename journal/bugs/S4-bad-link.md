# S4. One link that was bad, but not cut, held a job

Found by the review of `6b9627d`, independently of the code.

## How it showed

A link dropped large packets, or a quarter of all, or carried 100 kB/s. The job all but stood still beside idle nodes, for minutes or for as long as it was watched.

## Cause

Any byte counted as life. If none came, each new gang connected with small messages and stalled again, and members were excluded blindly in turn.

## Fix

A gang whose pace collapses, or whose checkpoint is late, has its links timed with large messages (`coordinator/health.cc`, `link_test.h`). The node at the end of the bad ones is excluded (`coordinator/bad_links.h`).
[The scheduling page](../../docs/scheduling.md#gangs-that-hardly-get-on) has the rules.

The pace alone could not decide: a restore, a long block or a busy host looks the same, and breaking the gang would throw work away again and again. Nor could the members' waits: they point at rank 0, through which the gang agrees on things, or at whoever is slow to compute.
So the pace only starts a test, which disturbs nothing, and a link is judged against the other links.

Finding such a fault takes about 20 s. So a struck job now tells the allocator since when it has been held up, and in a full cluster others make way for it that much sooner.

## Test

`Standstill.AJobLeavesALinkThatIsBadButNotCut` and its neighbours, `BadLinks`, and 2,000 schedules in `Simulation.SchedulesWithALinkThatStaysBadFinishEveryJob`. `Standstill.ASlowNetworkOrAnOverloadedHostMovesNoJob` has the other side.
On real processes: `member_trickles` and `whole_network_slows` in `tests/faults/test_standstills.py`. The cases that first showed it went on after 17 s (loss) and 23 s (large packets).

## Cost

A gang that is slow for another reason echoes up to 10 MiB for each member every 24 s. A link that slows a job less than fivefold, or carries the test's 1 MiB in half a second, is not found.
In a gang of over nine, a member tests only the eight peers that it waits for most. `Order`, `Report`, `Progress` and `Demand` have new fields, and nodes have two new routes.

## What failed

A link that did not finish its test was at first judged by the bytes that it had carried. On real processes with every link capped at 1 MB/s, that blamed the busiest node, behind whose queue a small echo took as long as a large one.
It is now judged by the echoes, and nobody is blamed where even the faster links take a second.

The test of a throttled node's duplicate range failed once under a load of 300, and its logs were not kept. Reading showed that a node which is given 1% of the time could be blamed for its links, so a node that is slow to reach itself now never is for a trickle.

A slow member that had come back was at first replaced only by a node that was no suspect. The simulator found a job that crawled for five minutes beside a suspect which had long been well. Suspects are now tried too, at doubling intervals.
In 3 of 12,000 further schedules, two passing faults had used up the two nodes that a job may blame between saves, and it then crawled for good. That limit now yields at the same intervals.
