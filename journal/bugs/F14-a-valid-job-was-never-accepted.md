# F14. A valid job was never accepted

Also closes [N872](N872-submissions-do-not-queue.md).

## How it showed

In a night on 512 nodes, a client gave up after 120 s of "this node is computing, and cannot spare 12.5 MiB to plan in; try another node".
It shows at any speed on five nodes that one job fills: of four large networks that are sent to one node, three get a 429.

## Cause

Nobody owned the question of who plans what. A node could refuse for five reasons: it was planning, it had no permit, it was in the kept quarter, a quarter of the nodes were idle somewhere, or
the user had just had a node recalled. The client then drew another node at random. An administrator who submits for 40 owners counted as one user, with one recall at a time and a rest after each.

## Options

| | why not |
|---|---|
| A queue on each node | Tried in N872: a submission waits behind an hour's search while other nodes are free. |
| A queue in the ledger, with each upload planned where it landed | It would regroup a gang of 400 to free that node, while 100 others are idle. |
| Uploads on three disks, and the queue in the ledger | Nothing is promised before the reply, so the copies buy nothing. It adds commits, and garbage to collect. |
| Interrupting long searches for short ones | It throws work away, and a search that is cut short can be off by orders of magnitude. |
| **The queue in the allocator's memory; the holder forwards the upload** | |

Only the first and the last were built.

## Fix

The allocator already knows which nodes are idle, and is the one that can recall one. So `SubmissionQueue` lives there, as a pure class. Each holder repeats all its tickets in each request,
so a new allocator needs no recovery. The five refusals are now reasons to wait. A planner that finds itself unsuited gives the holder a *setback*, and the ticket keeps its place, with what was learnt.

A recall names a node, but the ticket takes whichever falls idle first. Searches of over 45 s may not use the kept quarter, whoever asks. So the case of N872's test, in which every node plans for an hour, can no longer arise: two of the five hours wait, and the small job is taken. The test was changed to that.

Gone are three kinds of key (`planning/`, `wanted/`, `recalled-for/`), two commits and up to four reads for each job, `NodeRecall`, `PlanningMark`, `TurnedAway`, and seven tunables. Two came.

## Tests

`Submissions.*`, `test_large_networks_sent_to_one_node_of_a_full_cluster_are_all_accepted`, and `tests/test_greedy_users.py`.
Three tests there expected a 429. Two now expect that the submission waits, untouched, while another user is served. The third expected patience to run out, and now expects acceptance.

## Left

- A setback for memory comes after unpacking, which is then done twice.
- An upload without an idempotency key gets a 503 if its planner dies, since the job may exist. Both clients always send a key.
- A client is not told its place in the queue, and its `patience` does not bound the wait.
- A stream of large networks from several users, or an administrator, can keep a job that needs every node paused.

## A test that froze its own node

`test_the_smallest_node_holds_its_cap_…` failed once with "no node served in 120 s". It holds every computing thread by ptrace, and it connected and cancelled without letting them step.
A recall now lets the submitted job start, and a thread that is stopped as it starts is often inside malloc, which freezes its node. The log of a passing run showed a node silent, with its thread stopped for 15 s; the failing run's was not kept.
Both waits now go through the hold, which steps the threads meanwhile. Its limits, workload and assertions are the same. But the network is now often planned on a recalled node, so the test less often plans beside a gang.
