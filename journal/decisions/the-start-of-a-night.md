# The start of a night

**The problem.** In [the heavy night](the-heavy-night.md) on 96 machines of two cores, 16 jobs are submitted at once. Half were accepted after 7 s and the last after 23, and the last left the queue after 28 s, of 142.

## Where the time went

The first guess was slow planning. It was wrong: on one core here these jobs plan in 0.4 to 2.3 s, and the client packs one in 45 ms. A second run on those machines, at 80435a70, kept each node's log and timesheet.

| s | what happened |
|---|---|
| 0.6 to 1.3 | The uploads arrive, and planning begins. |
| 1.0 | The first job is accepted, and gets all 96 nodes. |
| 1.8 to 2.6 | Eight more are accepted. Each waits for a recall, and they start at 3.2 s, some with more nodes than they need. |
| 3.6 to 4.4 | Three more are accepted. They wait until 19 to 21 s for gangs that must save first. |
| 6.0 | Four submissions begin their planning only now. No log says why. Most likely the first gang took the memory that they had borrowed, and they waited for a reserved node. Three of them start at 19 to 26 s. |
| 15.7 | The first job begins again, in its fourth gang. Two were stopped with their work unsaved. |

So the allocator knew only of accepted jobs, and gave away nodes that it had to take back a second later.

## Options

| option | |
|---|---|
| Start no job until the burst is planned | Not built. One long search would keep the whole cluster idle. |
| Only the nodes that a job needs, while anything is planned | Not built. It suits the head of a burst, but one slow search then holds back fifteen jobs, and two equal jobs both regroup. |
| One share for each submission being planned | Not built. With 48 jobs the client is still uploading when the first is accepted, and the shares of the first 30 would add up to the whole of 500 nodes. |
| Tell the allocator each upload's size | Not built. It needs a new field, and a small upload can be a large job. |
| **Two shares for each submission that has been planned for 0.1 s, and planners are lent last** | Below. It changes no message, and only lowers the targets of jobs in their first 45 s. |

A job shows in the ledger just before its own submission leaves the queue. Each job that has no loan yet therefore cancels one planner, or a lone job would start on a third of the cluster.

The narrower night was started on 96 pretended hosts, which shared four cores and were held to few flops. That exaggerates planning, and what a gang costs a planner.
The builds ran in turn. The later one also had three unrelated changes to plans and exchanges.

| three runs each | 80435a70 | with the rule |
|---|---|---|
| half of the jobs accepted, s | 12.7, 14.0, 9.2 | 6.6, 8.5, 8.1 |
| half of the jobs at their first step, s | 15.9, 16.7, 18.0 | 6.5, 8.6, 7.9 |
| gangs stopped for a recall | 6, 7, 12 | 3, 2, 4 |
| node-seconds of restoring | 63, 22, 43 | 0, 0, 1 |

In a run that was read job by job, each of the first eleven started within 0.4 s of its acceptance. The cluster was then full.

## What was left alone

All of these are from the run on separate machines, where the night had 13,600 node-seconds.

| | measured | why it stays |
|---|---|---|
| Planning | 0.3 to 2.9 s a job | Its profile is flat. The beam has 10 to 17% of a search. Real leaves with D = 3 or 4 take up to half of a job's planning, which is about 0.5 s. |
| A split that is searched and then rejected | 6.4 s here for `deep-disguised`, whose beam is counted as 2 s of effort | On the real nodes that job took 0.8 s. Counting effort differently would change every plan. |
| The first jobs are planned for an idle cluster | Their bytes on the fewest nodes are 0.8 to 2.3 times those of plans for a busy one, and 1.05 times in sum | It is not worth making them wait. |
| Joining, linking and fetching | 82 node-seconds; 0.13 s for the median member | Under 1%. |
| Between two runs of a job | 20 node-seconds | The same. |
| First touches of the pool | About 0.3 s for each member of a gang, and about 1 s in its first | Touching it ahead would also touch what a job never uses. Fewer gangs are the cure. |
| From the last step to the client's answer | 0.3 s for the last job, and up to 2 s while the cluster is busy | Only the last job's counts. [One request of three is gone](instant-jobs.md#the-result-without-a-download). |
