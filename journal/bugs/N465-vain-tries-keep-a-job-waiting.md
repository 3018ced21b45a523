# N465. In a full cluster with half-dead nodes, one job's vain tries kept another waiting

Found by a tester, in the simulator only.

## How it showed

The search of [N95](N95-half-dead-node-handed-round.md) was run for 1,500 seeds in place of 250, and four failed. They also fail before the fixes of N560 to N564. Of 6,000 seeds, 17 failed.

In seeds 771 and 966 two nodes are half dead, and a job of three nodes has made way. It tries again about every 20 s, on a gang that includes the half-dead node that has just failed it, and that gang breaks. A job of one node, which has also made way,
waits its turn behind it for minutes, though the sound nodes of that gang would hold it. Seeds 2468 and 2796 are alike.

## Cause

A vain try did not change a job's place among those that had made way. So the same job was lent the sound nodes each time, and between its tries they were kept for it.

## Fix

Among the jobs that have made way, those whose last try of a suspect was in vain go last, and of those the narrowest goes first: `nodes_held_in_vain` in `allocator/shares.cc`. A job of one node holds no sound node as it tries, and keeps its place.
They still go before every job that has not begun.

## Test

`Simulation.AJobThatTriesASuspectInVainLetsANarrowerOneHaveItsSoundNodes` runs those four seeds and three more, and each fails without the fix. The search's check is unchanged. Of its first 6,000 seeds ten still fail, and all ten failed before.

## Cost

A wide job whose try has failed can lose its sound nodes to a narrower one that has also made way. If the suspect then gets well, it may have to wait for that job's stint, or for its end. No record or message changes.

## What failed

At first the job that had tried last went last. That cured the same four seeds, but broke seed 186. There the narrow job was lent the other suspect while the wide one was trying, failed just after it each time, and so stayed behind it.

Then jobs of one node lost their place too. That broke seed 5757, where it only changed which of several such jobs was lent the suspect.

## What was left at first

The causes are read from the replays' logs.

**After two faults, a struck job is late.** Five seeds showed that.

- In seed 2548 a job that is still recovering holds the only sound node with a disk large enough for a second struck job, and makes way for it. It is then owed no resume, though a third job, which nothing has struck, could make way for it.
- In seed 1991 two struck jobs cannot both fit. The second is struck as it makes way for the first, so the allocator counts it as struck ([N380](N380-struck-while-making-way.md)), and the first makes way in turn. The check seems to count only the first.
- In seeds 3318, 4877 and 5222 a struck job is lent a second half-dead node, and finding that out uses up its minute. In 3318 and 5222 it then goes back to the first.

**A job waits after the cluster should have come to rest.** Five more showed that. Whether that is wrong, or the check too strict, is not settled.

- In seeds 463 and 550 there is one fault. About five minutes after it, when suspicions are forgotten, a waiting job is started on that node, and another job ends up making way.
- In seed 2259 a job that had made way before any fault takes its place back at 138 s, on a gang with the half-dead node, and loses it again. At 264 s it takes it back on sound nodes, and keeps it.
- Seeds 3133 and 4434 have not been studied.

## Since then

All ten seeds pass with [one priority](../decisions/one-priority.md) and [one verdict](../decisions/one-verdict.md), and their tests now require that.
Of seeds 0 to 1,249, none has a late resume. In one, 845, jobs change places minutes after the last fault, which has not been studied. That is too few seeds to show that either has become rarer.
