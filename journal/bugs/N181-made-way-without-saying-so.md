# N181. Among unequal nodes, a job that had made way did not say so

Found by a tester, in the check of the promises.

## How it showed

In [two soaks](../measurements/promises-checked-again.md), seeds 20005 and 21001, a job was paused for 94 s, "waiting for 1 node that it can use, which other jobs hold".

## Cause

Both jobs had made way for another, and the nodes that were left could not hold them: they needed one large node, or two or three of 64 MiB, and one small node was idle. So it was right that they waited.
But admission counts nodes, and so it admitted them. The reason that a job gets when the idle nodes then turn out to be too small left out that it had made way. That is what tells a user, and the checker, that it waits for another job's end.

In seed 20005 a second small node was idle for the last 25 s, and was kept for the job, as for any that is first in line. The third stall with these words, in seed 31000, was [N182](N182-waiting-for-a-gang-with-nothing-to-save.md).

## Fix

Both reasons come from one function, `Applicant::waiting_for`.

## Test

`Allocate.AJobThatHasMadeWaySaysSoThoughANodeIsIdleThatIsTooSmallForIt`, which fails without the fix.

## Cost

None.
