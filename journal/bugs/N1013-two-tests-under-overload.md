# N1013. Two tests each failed once on an overloaded host (open)

## A member that holds a surplus of shards

`test_a_member_is_not_dropped_for_holding_more_than_its_share_of_a_checkpoint` found its node missing from the job's third gang. The logs were not kept.

Four runs with saves every 0.2 s, at a load of 190, all kept the node. But two of them regrouped, because holding the job still made a member seem 15 and 23 times as slow as the others.
The test leaves its node room for twice an even capture. If half the members seem slow, its capture is larger than that, and it is rightly dropped. That would make three gangs, but it is not proven.
The assertion now shows why gangs were rebalanced or broke.

## Joining and draining

Nothing was kept of the failure of `tests/test_joining_and_draining.py`. Five runs passed, on cores so busy that they took 100 to 234 s, where 47 s is usual. So a wait may simply have run out.
