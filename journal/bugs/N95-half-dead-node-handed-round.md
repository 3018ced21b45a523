# N95. In a full cluster, a half-dead node was handed from job to job

Found by a developer, while fixing or checking other bugs.

## How it showed

The simulator ran 150 full clusters of 8 to 14 nodes, with one or two lasting faults each. In eight a struck job resumed only after 62 to 77 s, and jobs that could not all fit changed places every five minutes.
A second search, which is now a test, failed in 53 of its first 200 seeds, nearly all for jobs that took turns.

## Cause

A node was the suspect only of the jobs that it had failed. So the job that made way was lent it, was struck in its turn, and had others make way. A struck job could be lent another's suspect, and needed up to 20 s to find that out.
The job that was left with the node also took its place back once the others had forgotten their suspicion.

## Fix

See `allocator/suspects.h`.

- Jobs share their suspects, while there are at most four. None grows onto another's, and a struck job has others make way at once before it takes one.
- A job that has made way may still try a suspect, since the blame may be wrong or the fault over. But it counts as having made way until it has saved work there. So a failed try stops nobody.
- Such a job remembers the shared suspects for as long as it waits.
- A job that resumed within the last minute is among the last to make way, even if it has saved work.

The rule that a job never makes way for one with the same suspect is gone, as it is no longer needed. The search also found [N183](N183-slow-ways-off-a-half-dead-node.md).

## Test

`Simulation.InFullClustersWithLastingFaultsStruckJobsResumeAndNoneTakeTurns`, `FullCluster.AHalfDeadNodeIsNotHandedFromJobToJob` and `FullCluster.AJobThatHasMadeWayGoesOn...`. With any one of the four rules switched off, the search or one of those tests fails.

The old expected failure asked that the job which made way should never meet the node. That cannot be had without leaving a node idle that may be well again, so the new test asks that no other job is stopped, for 20 minutes.

Of 1,000 seeds, no struck job was late, and three did not come to rest in time. In two, a job that had never run met the node after five minutes, was struck once, and had others make way. In the third, a waiting job got its turn late.

On seven real nodes, with three jobs, `python -m tests.faults.full_cluster` cut one member off, and in another run made its links trickle. The struck job saved work again after 21 and 23 s. For the next two minutes only the newest job waited, and kept trying the node.

## Cost

`Loan` and `Demand` have new fields. After a passing fault, the newest job may be moved onto the suspect, at the price of a checkpoint, where a struck job could have used it. An idle suspect is not used for growth for five minutes, or for as long as a job that has made way waits.
A job that tries a suspect, and is failed by another half-dead node before its first checkpoint, waits like one that has made way. Each try makes other jobs give back their surplus.

## What failed

At first any saved work ended a trial. But a job that is lent the suspect at once still has its old gang, whose last checkpoint then passed for proof. Ending a trial whenever a node other than the suspect was blamed failed too, as a bad link has two ends.

The search leaves out links that damage data, since the simulator's link tests do not model them.

Checked independently of the code: the new test, which is right to let the waiting job try the node, and stricter than the old one about all other jobs; and the three late seeds, in none of which a struck job was late.
One of the search's excuses hid [N380](N380-struck-while-making-way.md).
