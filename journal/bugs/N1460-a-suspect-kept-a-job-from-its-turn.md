# N1460. A fault that had passed kept a job waiting until a later one ended

Found by checking [the rule against standing still](../../docs/scheduling.md#no-job-stands-still) in the simulator. An early version of that check failed in 41 of 1,000 clusters, and in 8 after a first cure of this.

## How it showed

A job of five nodes loses one for 20 s, and preempts a job of three. A later job of two takes the nodes that are left. The node comes back and stays idle, and the job of three waits for as long as the later one runs.

## Cause

A job could preempt others, or try a suspect, but not both, unless the whole cluster was too small without suspects. And no suspicion lapsed while a job waited. A job whose trials had failed for 60 s never preempted again ([H4](H4-jobs-beside-idle-nodes.md)).

A suspect also stayed one for five minutes after work was saved with it, and was only hidden while at work. So a waiting job preempted its holder every 5 s, found it a suspect again, and left it.

## Fix

After 30 s a job takes its turn even if that needs suspects. Once its trials have failed for a minute, it waits half as long as they have. A trial that saves work acquits its nodes, whoever accused them earlier.
The running time that a job is owed after a pause no longer holds against one that has begun, which could wait for one such holder after another.

## What failed

Each row has 1,250 clusters whose faults never pass. Seven of them broke a rule before.

| attempt | clusters that broke a rule |
|---|---|
| A trial every 30 s | 40 |
| Ever rarer trials | 41, since each trial was drawn out longer than the last |
| And trials that are not drawn out | 11. In those that were traced, a job on trial kept a trickling node. |
| With the fixes of [N1012](N1012-full-clusters-that-settle-late.md) | 2 |

## The wrong one of two suspects

In seed 967 a preempted job waited 30 s, tried the suspect that was still bad, and waited 30 s more. It had blamed the other itself, and so put it last, though another job had since acquitted it. Such a node is now tried first.
`Simulation.AJobTriesItsOwnSuspectFirstIfThatHasBeenAcquitted` has that seed.

With [N1652](N1652-lost-time-made-a-job-seem-long.md) and [N1653](N1653-a-known-bad-link-was-kept.md), none of seeds 0 to 6,999 breaks the rule, where ten did. The fixes were made from the first 3,000.
Seed 2619 may pass only by chance: a job that needed every node stopped another every 16 s, each time before that had found its own slow link.

## Tests

`FullCluster.AJobTakesItsTurnThoughThatNeedsASuspectAndALaterJobsNodes`, `Simulation.AJobThatFitsAndWhoseTurnItIsAdvancesWithinAMinute` and `NodesHealth.ATrialAcquits…`. On real nodes, `tests/test_suspects.py`.

## Cost

While a node stays half dead in a full cluster, the last jobs in the order are stopped for 5 to 30 s at each trial: about four times in the first four minutes, and in the end every five minutes. An unreachable node is not tried in this way.
