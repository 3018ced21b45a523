# S5. A half-dead node counted as room

Found by the review of `6b9627d`, independently of the code.

## How it showed

One of eight nodes kept its lease but reached no other. A job for five was lent it again and again, while a job for one kept three.

## Cause

Admission, shares and preemption counted the live nodes, whether or not the job could use them.

## Fix

An idle node that a job suspects is no room for it (`allocator/capacity.h`). Others give up their surplus, or make way, as if it were dead. It is tried again only while the job would otherwise wait, so a node that is well again is soon used. A coordinator forms a smaller gang rather than one with a suspect in it.

## Test

`Standstill.ANodeThatHasFailedAJobIsNoRoomForIt`, `…InAFullClusterAJobLeavesAHalfDeadNodeInTime` and `…ASuspectIsTriedAgainIfThereIsNoOtherNode`. In the case that first showed it, the job resumed after 7 s.

## Cost

A job can run on one or two nodes fewer for five minutes after a false suspicion. `Demand` has new fields.

## What failed

In a full cluster, the job that made way was then lent the half-dead node, was struck in its turn, and took its nodes back. They took turns every minute. Now no job makes way for one that has been left with a suspect of its own.

Checked independently of the code: simulated full clusters with lasting faults showed [N93](N93-suspect-lent-to-and-fro.md) and [N95](N95-half-dead-node-handed-round.md).
