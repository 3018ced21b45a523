# 9-Q6. In a full cluster, one missing node paused a whole other job

Found by a run on 96 machines. It is one of the waits of [N1031](N1031-waits-in-a-full-cluster.md).

## How it showed

One member of a gang of 10 got SIGTERM. A job of 18 nodes was paused for it, although it could have run on 9, and another job had 53 where 21 would do. Sixteen of its nodes went to a job that had not begun. The node was back after 45 s, and the paused job stood for 131 s.

## Cause

The nodes that a job only wishes for, so as to resume in time, counted as nodes that it needs. So no job had any to spare, and one had to be paused. Its other nodes were then idle, and open to any job.

## Fix

- A job that has lost a node takes wished nodes before it pauses anybody, from the job that has most of them.
- While a job is paused for such a reason, and for at most two minutes, no job begins that has over 5 s of work, unless its owner has fewer nodes than the paused job's owner. Jobs that have begun may grow meanwhile.

## Tests

The two tests of `simulation/missing_nodes.test.cc`. There is none on real processes, and the run on 96 machines was not repeated.

## Cost

The job that gives a node saves and regroups, and would then resume a little more slowly after a failure. If a node stays away, the paused job's nodes may be idle for two minutes.

## A wrong guess

At first the nodes were held for five minutes, and also if the lost node lived but failed its job. Three simulated tests of full clusters then found jobs waiting beside idle nodes. Such a node seldom gets well by itself, and a reboot is over in two minutes.
