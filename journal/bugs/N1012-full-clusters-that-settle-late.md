# N1012. A full cluster with a half-dead node can settle late (open)

Found by running the simulator's full clusters with lasting faults on 1,000 further seeds, 250 to 1,249.

## How it showed

Seven broke a rule of that trial. Six of those do so at `92f3e52a` too. In each, the jobs need more nodes than are left, so some job must wait. No answer is affected.

| seeds | what happens |
|---|---|
| 778, 945, 1040 | After five minutes, a waiting job changes places with a running one. |
| 329 | A job that runs on an innocent suspect is lent the half-dead node to try. Its gang breaks, so it preempts another job, which gets the innocent suspect. That goes round for five minutes. |
| 607, 743 | A struck job has just been given nodes again, or is saving, when it is preempted. It then waits for good. |
| 581 | A job is slowed by a trickling node for over 60 s. |

## Cause

The five minutes are those after which a job forgets its suspects, which is probably the cause of the first row. The others come from blame that has fallen on a sound node, or from two struck jobs that do not fit together.

## What was tried

Lending further suspects only to a job that itself blames one of its nodes did not cure 329, nor any of the other five old seeds.

## Test

`Simulation.SomeFullClustersDoNotYetSettleInTime` is skipped for as long as one of three of those seeds fails.
