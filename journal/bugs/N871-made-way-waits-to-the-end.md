# N871. A job that has made way waits until the struck one ends

Found by a tester.

## How it showed

In [the check of the promises](../measurements/promises-checked-again.md), jobs in full clusters stood still for 60 to 313 s, under (q) and (t). In one case a struck job needed all seven nodes, and a small one that had made way waited 106 s. P24 as written allows 60 s.

## Cause

Where two jobs that have begun do not fit together, one waits, and they take no turns: see [S12](S12-made-way-and-waits.md). While such a job waits, no new short job preempts any other either, since the nodes would go to the one that waits.

## Why it is open

Both halves were tried, and undone.

**The job that has made way** was allowed to preempt as a new short job does, also only where all waiting jobs were short beside the one to be stopped. That met the test below,
but failed `Sharing.AStruckJobGetsItsNodesBackFromOneThatOverrunsItsPrediction`: a job that was predicted to take 1 s, and takes 500 s, took the nodes back from the struck job.
It would not help a job with over a tenth of the struck one's time left in any case. Of two such jobs one must wait.

**New short jobs** were allowed to preempt while another job has made way, sparing those that have not got going since a failure. But the long job that waits can then take the place of the one that is stopped.
This was counted on the allocator alone, in 300 random full clusters of 6 to 12 nodes. One node died, so that a long job had to wait, and ten jobs of 5 s then came, 90 s apart.

| | short jobs that did not start in 60 s | clusters where long jobs changed places | where they did so again, or waiting ones started over twice |
|---|---|---|---|
| as it is | 1,854 of 3,000 | 0 | 0 |
| 1. Short jobs preempt. | 0 | 68 | 43 |
| 2. As 1, and a job goes before those that made way for it. | 0 | 38 | 11 |
| 3. As 1, and the last to have made way is the first to go on. | 0 | 8 | 4 |
| 4. As 3, and a job that made way earlier passes on no spare nodes. | 0 | 0 | 0 |
| 5. As 3, and it passes only on nodes that are spare without stopping any job. | 0 | 2 | 0 |

The fourth would leave a job waiting beside a node that has returned, for as long as another cannot run. The fifth passed all the scheduler's tests, with their usual seeds.
But of 6,000 full clusters with lasting faults, 12 then failed in place of [N465](N465-vain-tries-keep-a-job-waiting.md)'s 10. In seeds 3969 and 5757, which pass without it and with the first, jobs took turns minutes after the last fault.
In both, jobs of one node keep trying half-dead nodes. Probably each vain try makes such a job the last to have stopped, and so the first in line. To leave those out of the new order is the next thing to try.

## Test

`Allocate.AJobThatMadeWayForAStruckOneGoesOnWithinAMinute`, which is expected to fail.

## Since then

With [one priority](../decisions/one-priority.md), short jobs preempt whoever else waits, and so does a preempted job with under 12 s left. The test passes. Of two long jobs that do not fit together, one still waits, by design.
