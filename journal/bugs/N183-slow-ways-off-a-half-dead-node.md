# N183. Five ways in which a job stayed too long with a half-dead node

Found by a developer, while fixing or checking other bugs.

## How it showed

The search of [N95](N95-half-dead-node-handed-round.md) found them, in simulated full clusters. Struck jobs took over 60 s to go on, or crawled for as long as they were watched. The first was also seen on real processes.

## Cause

1. A coordinator that had lost the same member twice resigned, blamed itself, and dropped its blame of that member. Its successor tried the member a third time, and another job had to make way for the sound node.
2. A job kept a node with a trickling link or a very slow disk, if that had failed it before and it had no spare. It then counted as running, so nobody made way for it.
3. A gang of one computes at full pace over a bad link. So its job did not count as held up until it was stopped, and tried the same node again before others made way.
4. A successor excluded only its own predecessor. If that had committed nothing either, the first deposed node stayed a member.
5. An allocator found that it could not write only when it came to depose a coordinator. Its successor then watched that one for another 20 s.

## Fix

1. A coordinator whose link test has shown that it reaches others hands on its findings, and does not blame itself.
2. The loan says whether the other live nodes could hold the job. If so, the slow node is left.
3. A gang that is stopped for a bad link counts as held up for 15 s already, so others make way at once.
4. It excludes every deposed node that is not yet a suspect.
5. The allocator writes every 4 s while any job has a coordinator.

## Test

In `FullCluster`, in that order: `ACoordinatorThatKeepsLosingOneMember...`, `AJobDoesNotPutUpWithASlowNode...`, `AJobOnOneNodeLeavesALink...`, `ADeposedCoordinatorIsLeft...` and `AJobGoesOnInTimeThough...`. Each fails without its fix.
The simulator itself doubled its retries without end when one node could claim neither of two jobs. That is mended too.

## Cost

One small write to the ledger every 4 s. The newest job makes way for one that used to crawl.

## What failed

At first only fast links cleared a coordinator. On a busy host with real processes it was then not cleared, and resigned as before. Any answer now counts, since a trickle is judged separately.

## Since then

The first two fixes are [gone](../decisions/fewer-rules.md). Their tests pass unchanged, since a job now preempts another before it is lent a suspect.
