# N91. A struck job waited for another's end, beside idle nodes whose disks were too small for it

Found by a developer, while fixing or checking other bugs.

## How it showed

In simulated full clusters with disks of two sizes, a job lost its node and had not resumed after ten minutes. Jobs that could have used a small disk held the large ones.

## Cause

Preemption counted nodes, and looked at which ones only where memory caps differed. So idle nodes with small disks were room, and jobs could be stopped for nodes that were of no use. Where caps differed, a suspect was room too.

## Fix

Room is judged by the nodes that the job can use and does not shun, and only a job that holds such a node makes way (`allocator/preemption.cc`).

## Test

`Allocate.AStruckJobGetsALargeDiskFromOneThatCouldUseASmallOne`, which fails without the fix.

## Cost

Another job is moved, or waits in the struck one's place.

Checked independently of the code: in a third of the seeds of [N95](N95-half-dead-node-handed-round.md)'s search, five disks are small, and a job of one node needs a large one. No struck job was late in 1,000 seeds.
