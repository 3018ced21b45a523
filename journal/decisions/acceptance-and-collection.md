# Accepting jobs, and collecting their files

## Collection must not race with acceptance

A job's files reach three disks before the job reaches the ledger. In between, which a paused node can
stretch without limit, they look like garbage. The options were reasoned about, not built:

| option | what goes wrong |
|---|---|
| Blobs named by content alone, spared while young | A clock guards data. An acceptor that pauses beyond the grace period commits a job whose files are gone. Two jobs with one network share a file, so the first one's collection races with the second one's acceptance. |
| The same, collected once every job that was under way has ended | Safe, but one job of ten hours stops all collection for ten hours. |
| One collector for the cluster | It talks to every node, and has the same race. |
| **Blobs belong to one job, and a mark under the acceptor's lease covers the gap** | Identical networks are stored twice, and acceptance takes two more ledger writes. |

The store's first interface was the first row. With the last, "not needed" is final: the transaction
that creates a job needs the mark, and a job that has ended never runs again. So each node collects
alone, with one read, and no pause can hurt. One clock remains, for a fourth copy of a result.

Asking at fixed intervals would have every node that holds a result ask for ever. A node asks at each
doubling of a file's age instead, and at least every 128 s.

## One planning at a time, and no queue

A short queue on each node was the first idea. But nobody knows how long a planning will take, so two of
the night's 40 submissions that meet on one node would be planned one after the other, with hundreds of
nodes idle. A busy node answers 429 at once instead. Only an upload of 64 MiB or more waits its turn.

The night's owners submit to random nodes, so a cache of plans on each node would almost never hit.
Plans are 40 to 370 KiB, too much for the ledger. Each is kept on the node that its key hashes to.

## Plan for the live nodes first

Planning for all known nodes would pause a job that could have run, sliced, on those that are there, and
a node that has gone for good is known for ever. So the known nodes are only the second try.

## Measured, on a busy 32-core host

| | |
|---|---|
| A tiny job on 9 nodes: acceptance / from there to the answer (median of 20) | 26 ms / 34 ms |
| From a job's end to the waiting client (median / worst of 20) | 7 ms / 15 ms |
| 100 tiny jobs from 50 threads on 9 nodes, all answered | 1.25 s |
| `strip` on 1,000 nodes: planned for 1.7 s / its plan found from another node | 1.89 s / 0.21 s |
| An ended job's files gone / a deleted result gone | 2.8 s / 2.4 s |
| A rotten copy replaced, under a running node | 9.8 s, 9.2 s |
| A killed holder's copy replaced | 14.5 s in one run, 0.45 s in another |

The last row depends on who notices the death. With no job running, that is the lease or the next scrub.

## The steps of acceptance

1. The upload is streamed to disk, and its checksum is checked.
2. If its idempotency key has already made a job, that job is the reply. A key that was used for another request is refused.
3. The network is unpacked and [planned](../../docs/planner.md). If it fits only with nodes that are absent, it will wait for them as `paused`.
   It is refused if it does not fit even then, or if the disks cannot hold its partial sums and three copies of its result. If possible, the sums are sized to fit after two more failures.
4. An intent record in the ledger protects its files from garbage collection.
5. The tensors and the plan are synced to three nodes' disks.
6. One transaction creates the job, provided that the intent record stands, the key is unused, the token is valid, and the user's [quota](../../docs/formats/users.md) and share of the disks have room.
7. The job is [archived](../../docs/archive.md), and the client gets its id.

## When a planner fails, or must stop

- **Time.** Planning stops when its client has gone, a gang needs its memory, or a stage has used 400 s of processor time. A longer `planning_seconds` and large tensors raise that limit.
- **Failure.** Another planner is tried, or the client sends the upload again. While there is no allocator, each node plans what it is sent.

## What a node keeps

| the ledger has | the node keeps |
|---|---|
| the job's intent record, the unfinished job, or an end that is not yet archived | all its files |
| the job, done | its result |
| the job, failed or cancelled; or nothing about it | nothing |
