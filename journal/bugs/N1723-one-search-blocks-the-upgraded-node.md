# N1723. During an upgrade, a long search keeps others from submitting

Found by an independent test of [N1670](N1670-an-older-node-planned-for-an-upgraded-one.md)'s fix. With one node of six upgraded, a tiny job waited 30 s for another user's search. A search may take an hour.

## Cause

Only upgraded nodes plan what is sent to one, but the planners that are kept free for brief searches could all be older nodes.

## Fix

The last quarter of the upgraded planners is kept too. A lone upgraded node cannot be, so it cuts a long search to 45 s, as a reserved node does.
Beside five nodes of format 7, a search of 150 s and eight tiny jobs behind it then took 48 s.

## What stays open

Others still wait for those 45 s, since a node has one planner's thread and memory. And an allocator of format 7 keeps no upgraded planner, so two long searches can still hold two upgraded nodes.
Cutting every search during an upgrade would cure that, but give worse plans for life in a cluster that has planners to spare. Older planners are no way out, since they gave wrong numbers.

## Test

`Submissions.LongSearchesLeaveAnUpgradedPlannerToBriefOnes` and `JobPlanner.TheOnlyUpgradedNodeMakesNoLongSearch`. `Submissions.ButOthersWaitForASearchOnTheOnlyUpgradedPlanner` shows what is left.

## Cost

While only one node is upgraded, `planning_seconds` counts only up to 45. A job may get a slower plan for that, or be refused if no order that fits is found so soon.

## How it ended

Format 9 runs beside format 8 only, so no node of format 7 can plan, coordinate or add up for it. The code that kept work from such nodes was deleted, in the client, the command, the queue of submissions and the coordinator, and its tests with it.
