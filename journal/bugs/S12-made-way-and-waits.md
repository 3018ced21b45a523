# S12. A job that made way "briefly" waited for the whole life of others

Found by the review of `6b9627d`, independently of the code.

## How it showed

A wide job needed all six nodes, and was paused when one died. A narrow job started. When the node returned, the narrow job made way, and then waited for the wide one's end.

## Cause

There are two things here. The first is no fault: six nodes cannot hold a job of six and a job of one. Both have begun, so whichever runs, the other stands still. To let each go on every
minute they would have to take turns, which costs a checkpoint and a restore each time and ends neither sooner. Not to start the narrow job would leave five nodes idle for as long as the sixth is dead, perhaps for
good. So one of them is paused for lack of nodes, with that reason, which is what promise 5 allows.

The second is a fault. Later jobs could start on the nodes that the paused job was not yet able to use, and it then waited for those too. It took nodes back only from jobs that started over two minutes after it had stopped.

## Fix

A job that has made way briefly takes its nodes back from every later job that started meanwhile, as soon as that gives it room. Only the job for which it made way is left to finish.
Nodes only ever go back to an earlier job, so no two take turns.

## Test

`Allocate.AJobThatMadeWayBrieflyWaitsForNoJobButTheOneThatItDidSoFor`.

## Cost

`Loan` has a new field. A job that fills a gap is stopped sooner if it overruns its prediction.

## The checker

The argument was checked independently of the code, and holds. Taking turns is possible, but it would only hide the lack of nodes from a clock: neither job would end sooner, and the job that waits has lost no node.
`jobs_resume_within_a_minute` asked for more, so it now stops a job's clock at exactly those moments when all of this is so:

- The job is `paused`, and says that it has made way.
- The nodes that are well cannot hold it beside the jobs that are running, each counted at its fewest nodes.
- Only jobs count that had begun while it still had a gang, or that are older than it. So the second fault above is still reported.
- No fault has met the job's own nodes, or it went on with a new gang after that.

The night uses the same check. Its own, `each_struck_job_resumes`, is only about struck jobs, and is unchanged. `making_way` in `tests/faults/test_checker.py` has twelve histories that are reported, and four that are not.

The excuse itself was checked independently of its author: it was read against these four conditions, and asks for each of them. A job that is shown as `running`, or gives another reason, is never excused.

A second reading found one small hole in the checker's excuse: it asked whether the other job had begun when "made way" was first *seen*. A new job that wrongly displaced it, and was polled first, was excused.
The other job must now have been seen running before the last request was made that showed this job's gang. Two of the histories are of that hole, and passed unreported before.

Checked independently of the code: the wait in `Allocate.JobsThatPassedAStruckOneMakeWay...` was cut from 15 to 10 s, and the test is no less strict. The slow job's stint is now shorter than its 11 s of saving and restoring, and the rule for late jobs cannot be what passes the test.
