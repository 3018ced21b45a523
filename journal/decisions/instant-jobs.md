# Tiny jobs, full queues and crowds

**Problem.** A tiny job took 14 commits and 250 to 380 ms, and 32 nodes finished 20 a second. Five users within their quotas could fill the queue, and everybody else was refused. 500 clients that polled took a bystander's p99 to 6.7 s, and 200 that listed took it past 30 s.

## Tiny jobs

**Decision.** The node that receives a tiny job contracts it at once, and creates it already done.

| option | |
|---|---|
| Batch the 14 commits, and carry the inputs in the ledger | Not built. The job would still pass the submission queue, the allocator, a coordinator, a gang and an assembly, each a hop with a watch or a tick. On a full cluster it would still wait for a node. |
| **Contract first, commit afterwards** | Two reads and two commits. Nothing is promised until the job is done, so its inputs need no copies: its record and result are on three disks of the archive, and in the ledger, before the reply. |
| One commit, with the archive's file written before it | The archive may hold only what has committed, or a recovery would bring back a job that was rejected. |

Three things keep it to that:

- `ReadAhead` fetches the eight or so keys of the checks in one read, and then serves the job's own keys from its own commit. So the usual code for quotas, archiving and statuses runs unchanged.
- A node keeps to the same three holders for 10 s. Random ones would cost a page of 64 nodes and three TLS handshakes a job.
- A repeated submission is found only by the commit's conditions. Contracting it again is cheaper than asking first.

The aim had been small inputs on three disks before acceptance, and not on the voters' alone. That was so that no accepted job is lost, and an archived result gives the same.
Every reply about a job waits for its archiving, and `tests/test_instant_jobs.py` destroys all voters. What is given up is computing the job again, which nothing does for a finished job.

The attempt either makes a finished job or changes nothing, so every refusal still comes from the usual way. It runs on the planner's thread, under the same quarantine and memory. A small upload of a large job loses at most 0.3 s.

Most tests let tiny networks stand for large ones, and would have stopped testing gangs and stored files. So they run with `HARROW_INSTANT_FLOPS=0`.

## A full queue

A user must leave as many places free as they hold. Greedy users one after another then take 16, 8, 4, 2, 1 and 1 of 32, so six would still fill it. Hence a user with no job is admitted beyond the limit, up to twice it.

The client waits and submits again, on the status 423. Holding its request in the node was the other option, but that keeps an upload and a connection for each waiter. Waiters are not served in order.

## Crowds

- **Statuses.** One thread of a node reads for all requests that arrived during its last read. A cache would be cheaper, but progress could go back between two nodes.
- **Lists** read only the user's own jobs, by the index that the ledger's shares already kept. They have threads of their own, equal requests share one list, and a thread rests four times as long as it has worked while others wait.

## Figures

`bench/run tiny --nodes 16 --clients 12`, on five cores that other work also used: a job alone took 33.5 ms from Python, with its result (p99 75 ms), and the crowd finished 91 a second.
A job cost the nodes 10 ms of processor time, and etcd 23 ms. Two of its four reads are for fetching the result, which the reply to the submission could carry.

With the benchmarks' defaults, once, on 32 cores of a Zen 3:

| | aim | measured |
|---|---|---|
| a tiny job alone, median | 50 ms | 39 ms |
| tiny jobs a second, from uneven users | 200 | 269 |
| a bystander's p99, beside 500 pollers and 200 listers | 200 ms | 27 ms |

The pollers' own p99 was 180 ms, and the listers' 2.7 s. On five overloaded cores the bystander's was 332 ms. The figures of the problem are from other scripts and machines, and the changes were not timed apart.

## The result without a download

In format 9 a tiny job went from 46 to 55 ms. Timing each request showed a third one, `fetched=true`, which [`harrow down` needs](../bugs/F10-down-deleted-unfetched-results.md). It took 11 ms, the download 7, and the submission 45, on four busy cores.

A job's status already has `number` and the result's checksum. So the client packs that number, and downloads only if the checksum differs. It also sends `fetched=true` on a connection that it keeps open.

| 300 jobs each, in turn on one cluster of 32 nodes | median, ms |
|---|---|
| before | 71.9 |
| no download | 65.8 |
| and the open connection | 63.4 |

Skipping the archive's check for `fetched=true` gained nothing, since a job that is archived skips it already. That was not committed.
Sending the note in the background was not built: a script that ends at once would lose it. Most of what remains is the ledger, where each read asks three members in turn.
