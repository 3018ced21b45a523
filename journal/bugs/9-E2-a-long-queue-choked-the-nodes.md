# 9-E2. A long queue choked the nodes

Found by an independent test of limits.

## How it showed

Two of seven nodes failed under 400 queued jobs that each needed six. Nodes of 64 MiB reached 82. With 480 jobs and TLS, the running job stood for 100 s, sound gangs broke, and repair stopped.

## Cause

Every job that no longer fitted got a coordinator, to ask for another plan. Each has three or four threads, which no bound counts, and holds a call open until a planner answers. Those calls filled the room for the cluster's own. A job kept its coordinator afterwards, however long it then waited.

## Fix

A job that has not begun has a coordinator only during a *turn* (`allocator/coordinator_places.h`).

- There is one turn for each node, at least 4 and at most 64. No owner has over half of them.
- A job gets one only when fewer than that many jobs are ready to start before it. So most of a long queue is not planned again at all if the nodes return.
- A turn ends when the job has its plan, or has been refused one. It then gets another when the cluster changes, or after five minutes and then ever more rarely.
- The 20 s for which a job waits for its nodes run from the allocator's first offer, and not from the start of its turn.

Jobs that have begun are not limited in this way. So a node also holds at most 32 requests for plans open, and they cannot take the room of reports, shards and repair.

| option | verdict |
|---|---|
| The allocator asks for the plans itself. | Not built. It would repeat the coordinator's rules and transactions for changes of plan. |
| Coordinators without threads of their own. | Not built. A thousand would still commit a sign of life every 4 s, and hold a call each. |
| Turns, but for every queued job at once in order. | Not built. It would keep the planners busy with jobs that start hours later. |

[Z102](Z102-half-a-mebibyte-over-the-cap.md) stays open. That cluster had no ledger for its last seven minutes, and nothing shows that it had a long queue of paused jobs.

## Tests

The two tests of `simulation/long_queues.test.cc`, and `test_only_a_few_of_the_queued_jobs_that_no_longer_fit_get_coordinators`. `WaitingRoom.HoldsOnlySoManyRequestsForPlansOpen` has the 32.

## Cost

A job far back in the queue shows `paused` until its turn comes near, where it showed `queued` after its new plan. A loan has two more fields.
