# N1010. Newer jobs kept a preempted one waiting for over a minute

Found by the soak, with seed 98003.

## How it showed

A job of two nodes was preempted with a fifth of its work left, and stood still for 109 s, of which 64 s came after the last fault. The older jobs left room for it, but newer ones kept taking that room.

## Cause

No fault had a part in it. The host was overloaded, so the job had run for ten times its prediction, and was then due two minutes after its acceptance. Every newer job with a short prediction was due before that.

The simulator showed the same, with twelve clients that keep seven nodes full of jobs which take 2 to 15 times as long as predicted. It also showed two more ways to the same wait:

- A job that was wrongly taken for short stood before its victim for as long as it ran.
- A wide job's reservation kept the preempted job from nodes that newer, shorter jobs were let into.

## Fix

1. No job is due before an older one that has ever been stopped.
2. A newer preemptor keeps its lead for 30 s, and after that only while it has a tenth as long left as its victim, by its own pace.
3. A preempted job is due after 30 s, and may then start beside a reservation.

Each row is 40 simulated clusters of ten minutes. A wait counts while the job would fit beside the running jobs that are older, or that began before it stopped.

| | clusters with a wait over 60 s | longest, s | jobs submitted | preemptions | mean time of a job of under 1 s, s |
|---|---|---|---|---|---|
| before | 24 | 173 | 103 | 72 | 5.4 |
| A. A job that was stopped is due at its acceptance. | 14 | 110 | 108 | 77 | 5.7 |
| B. So is every job that has begun. | 16 | 96 | 106 | 77 | 5.5 |
| C. So is a preempted job, after 15 s and until it runs. | 3 | 100 | 103 | 110 | 5.4 |
| A, and a preemptor loses its lead 30 s after its predicted end | 2 | 121 | 107 | 76 | 5.5 |
| B, and the same | 2 | 65 | 106 | 76 | 5.5 |
| due after 30 s, with 1 | 22 | 151 | 105 | 78 | 5.9 |
| due after 30 s, with 2 | 16 | 125 | 102 | 75 | 5.2 |
| due after 30 s, with 1 and 2 | 4 | 85 | 107 | 80 | 5.6 |
| 2 and 3 | 7 | 86 | 106 | 79 | 5.3 |
| **1, 2 and 3** | 0 | 36 | 108 | 83 | 5.7 |

We first guessed that A would do, since it cures the soak's case. A also lets a job pass older ones, and B lets a backfilled job keep a wide one out for good. The fix leaves the order of long jobs as it was.

## Cost

A sixth more preemptions in such a cluster. A job that was predicted to be short, and is not, can lose its nodes again after 30 s, and then waits like any long job.

## What remains, by design

A newer job can still keep a preempted one waiting for longer: if it is another user's fair share, has a higher `priority`, or really is ten times shorter. The promise of 60 s is for failures.

## Test

`Sharing.NewerJobsDoNotPassAPreemptedOneForAMinute` has three of those clusters, whose waits were 127, 84 and 97 s.
The soak's seed 98003 was run again, with the same ten faults under 56 jobs, and had no violation. That host was less busy, so it proves little.
A first such run did fail, in another way: its `harrow_next` was hours older than its `harrow`, and could not read a plan. That program must be built before a soak is started by hand.
