# N871. A job that has made way waits until the struck one ends (open)

Found by a tester.

## How it showed

In [the check of the promises](promises-checked-again.md), jobs in full clusters stood still for 60 to 313 s, under (q) and (t). In one case a struck job needed all seven nodes, and a small one that had made way waited 106 s. P24 as written allows 60 s.

## Cause

Where two jobs that have begun do not fit together, one waits, and they take no turns: see [S12](bug-S12-made-way-and-waits.md). While such a job waits, no new short job preempts any other either, since the nodes would go to the one that waits.

## Why it is open

No fix has been tried. A short job could take its nodes back, as a new one may. But that stops the job to which the promise to resume was just made, and the rule that nodes never go back to the later job is what keeps any two from taking turns.

## Test

`Allocate.AJobThatMadeWayForAStruckOneGoesOnWithinAMinute`, which is expected to fail.
