# The archive: jobs, tokens and quotas outlast the voters

## The problem

A job's record, a result of up to 2 KiB, tokens and revocations were on the five voters alone. The documented setups name the first five hosts as voters, so those share a rack.
With five of 20 destroyed, 0 of 20 results were served, and `harrow recover` refused ([F8](../bugs/F8-records-only-on-the-voters.md)).

## Options

Only the last was built. The others were rejected on paper, so they have no figures.

| design | for | against |
|---|---|---|
| Three more nodes mirror the ledger by a watch. | No change to any transaction. | Watches have no witnesses. Each confirmation waits for those very three, so a paused one stalls all clients. They need appointing and replacing: a second voters' layer. Eight disks hold everything. |
| Each job's record lies beside its files, written *before* the commit. | It rides on the writes that acceptance makes. | A file may tell of a job that was refused, or of an end that lost to a cancellation. Tokens have no files. A deleted job needs a folder and three files for good. |
| An etcd snapshot every minute. | A few lines. | It loses the last minute, revocations included. |
| One blob for each job, written after the commit. | Repair, scrub, drains and racks come free. | Twice as many files to repair, and they never get fewer. |
| **The same, packed into volumes by range.** | One file for dozens of jobs. A deleted job shrinks to its id. An older ledger is simply one whose only volume is stale, so the upgrade has no code of its own. | A packer. |

## What made it small

- **The mark is in the transaction.** `archive/due/SUBJECT` commits with the change. It is the work queue and the test for "may I tell the client", which a status reads at no further cost. Neither acceptance nor the coordinator knows of the archive.
- **Stages, not revisions.** Revisions of two histories cannot be compared, but accepted < ended < deleted holds in all. So putting back is a join, which any node may do at any time, and `recover` need not know the nodes: a roster names only 16.
- **No clock decides what is garbage.** A file carries the condition of the transaction that would name it. Once that has failed, an unnamed file can never be named.
- **A ledger with no log is an ordinary recovery** from a log of one entry, written by hand, that has the old cluster's id. So the nodes' stamps stay valid, and the trial and the eras are unchanged.
- **Restoring counts as growing,** which already stops all writes and all collection.

## What had to be added

- A job's inputs were collected at its end. If that end is lost the job must run again, so they now stay until it is archived.
- A new ledger's revisions begin at 1, and ids follow revisions. `jobs/id-offset` keeps new jobs after restored ones.
- A snapshot names the holders of its time. Writing volumes again after each repair would tie the two together, so after a restoration each node reports the copies that the ledger misses.
- Deleting is how a full disk gets room, and it now needs a file. So small archive files ignore the disk's budget.
- Every deletion leaves a key for good, where only those with large results did.

## A wrong guess

A restoration first ended after 4 s in which no node had joined, since nodes look for the ledger every 2 s. But one that has just begun to wait for the dead voters takes 5 s. In a run on 15 nodes, clients were let in when one node of ten had been heard.
The quiet time now follows from that patience, and is 10 s.

## Figures

All on three cores of a shared machine whose load average was over 300.

| | |
|---|---|
| Results served after the five voters of 20 nodes are destroyed | 20 of 20; none at e27441a8 |
| 60 jobs stored by e27441a8 on 15 nodes, upgraded, one deleted, voters destroyed 15 s later | 58 of 59 served at once, and the last was found 2 s later. That was with the 4 s above. |
| The same cluster, another deleted, and its new voters destroyed too | 58 of 58; the deletion and a revocation held |
| A trivial job on eight nodes, from submission to its end; medians of 40, in three alternating runs | 357, 430 and 331 ms, against 358, 247 and 317 at e27441a8 |

The timing is too noisy to give more than its order, a few tens of milliseconds, and it includes all other changes since e27441a8. By count, a job costs two more files of 1 to 4 KiB on three disks, two more writes of the ledger and about ten more reads.

## What is left

- If a ledger goes back with no `recover`, a job may end a second time before its first end is put back. Clients may see both: [D11](../bugs/D11-calls-and-second-ends.md) says which stays.
- Checkpoints' manifests and drains are not archived.
- Putting back takes a transaction for each subject.

## How a change is written

1. The transaction that changes a subject also marks it as *due*.
2. A node that is about to tell a client of a due subject first writes its snapshot to three nodes, and clears the mark. If no three disks take it, the client gets 503.
   Two answers do not wait for that: that a job has failed, and reads while the ledger has under four voters.
3. The *archivist*, which is the node of etcd's leader, does the same for changes that nobody asks about. A job's network stays on its disks until its end is archived.
4. Every 10 s the archivist packs those single files into *volumes* of about 64 KiB, each for a range of subjects. Of a deleted job a volume keeps only the id.
# The archive
The files are blobs, so [repair](../../docs/node.md#background-care-care) keeps three copies of each. One that has lost all three is written again from the ledger.
