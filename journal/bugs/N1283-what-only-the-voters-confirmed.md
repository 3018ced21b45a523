# N1283. `recover` could not tell what the voters confirmed while all other nodes were away

**Ended in format 9,** whose `recover` [no longer claims to have found everything](../decisions/salvage.md). The rest describes format 8.

Found by an independent test of [D4](D4-archive-left-its-disks.md)'s fix.

The three nodes of eight that do not vote, the *outsiders*, were killed. Ten jobs and a revocation were confirmed, with all copies on voters. Then all five voters were destroyed, and the three returned. `harrow recover` exited with 0, without those changes. Another test got the same from a former voter's old log, while all holders were off.

**Cause.** Five live nodes are a cluster of five, whose archive is on the voters. The survivors' disks are just as they would be had the voters been destroyed when they went away. So in each such history either the voters must refuse, or the recovery must doubt, and both have to know beforehand which.

**Fix.** They agree on it while they are still in touch. The ledger has a *pledge*: a set of *trustees*, which are the outsiders with their disks, and a number k of copies.

- A file is named, and so its change confirmed, only if k trustees hold it.
- k is at most three, and leaves room for two failures, for any one host or rack, and for half the trustees.
- A further trustee, or a lower k, takes effect only once k trustees have noted it on their disks, have come back with another disk, or have been retired by a drain. A drain waits for that. So nodes may still fail two at a time, down to five.
- A higher k, or a trustee less, is noted only once the holders of every file have been asked, and meet it.
- Unless three logs or all but two disks are there, `recover` exits with 0 only if it misses fewer than k trustees of the newest note. Each that counts must have put back what it holds.

**Why that suffices.** Let a recovery miss fewer than k trustees of the newest note that it hears. Any later pledge is only stricter: an easing would be known to k of them, of which it hears one. So every change is on k of those trustees, of which it hears one too.

| attempt | why it failed |
|---|---|
| Never confirm without a copy off the voters. | One host's full disk then stopped the cluster. The loss of a host, or of three nodes one after another, must be survived. |
| Have `recover` alone detect it. | No rule can, as above. Failing every recovery that has no log would make the exit code say nothing. |
| Fail if every survivor has restarted. | That fails each whole recovery after a power loss, and still misses survivors that were only cut off. |
| Let any outsider release the voters. | An independent test started a new node for a few seconds. The three that returned had never heard of it. |
| Take three disks without a note for proof of a pledge. | The same test brought back a replaced node of a cluster of seven. |
| Give the pledge by the list of live nodes alone. | Crashed voters that were quickly replaced stay on it until their leases end. Five voters could so pledge themselves to dead nodes. A node whose port refuses does not count. |
| Pledge one copy, and doubt whenever any outsider of the roster is gone. | That raised an alarm on whole recoveries, as with ten nodes that lost the voters and one other. And a roster names only 16 nodes, so in a larger cluster it proved nothing. An independent test also lost a job on three nodes that had joined since the survivors read theirs. |
| Let a copy on any outsider count. | Nodes that first joined while all others were away were unknown to those, and so were not missed. |
| Take the lack of a release for a pledge. | An independent test lost five jobs with exit code 0 during an upgrade, when there is neither. Only a note of a pledge counts. |
| Only ask the trustees, and recover among the nodes that a roster names. | A node's roster may be 30 s old. The others then did not find the new ledger, in one run of two. All trustees that answer now take part. |
| End the pledge with each recovery. | An independent test recovered from four logs while all trustees were off. The voters then went on alone, and a second recovery believed the old notes. A log's pledge now stays. |
| Keep the note in the store, and replace a damaged one by an empty one. | The same test had the only trustee that knew of an easing forget it. The note now lies with the disk's identity, and a node whose note is damaged counts as missing. |
| Write the note like any file. | A trustee with a full disk could not consent, so two later crashes stopped submissions. Each node holds 256 KiB for it, which only `SpareRoom`'s own test covers. |
| Take k as the outsiders less two. | On paper: ten nodes would then stop when three fail at once. A running cluster matters more than the exit code after the loss of seven of ten. |
| Refuse while three known nodes are absent. | On paper: a cluster of five that has had three nodes replaced would stop for good. |

**Tests.** In `tests/test_archive.py`, the two that begin `test_voters_` and end with a recovery, and `test_recover_finds_the_nodes_of_a_large_cluster_…`. `Quorum.*`, `Testimony.*`, and those of `Archive` from `TheVotersConfirmNothing…` to `NoPledgeCounts…`.

**Cost.** A cluster that loses so many outsiders at once that fewer than k are left takes no change until enough return, or up to three are drained. Nodes with new names no longer end that.
A recovery with no log exits with 1 until the format has risen to 8, since older voters pledge nothing.
Each second the archivist reads up to 64 nodes' records and the pledge, of some 50 bytes for each node, and calls the roll of up to eight outsiders. A change of nodes costs up to four writes of the ledger, two rounds of synced notes on up to 32 nodes, and a look at each archive file.

## What no rule can mend

- **Six or seven nodes.** The cluster must go on when its one or two outsiders are cut off, since those are two failures. Let the voters then confirm a change, and be destroyed. The outsiders have seen exactly what they would have if the voters had been destroyed at the cut. So an exit code of 0 in the second case would be a lie in the first.
- **A trustee that denies its fate.** One that was drained while it was off, and returns with its disk, is taken for a witness to the end. So is one whose disk is rolled back. A cluster that can ever go on without its lost trustees must take somebody's word that they stay lost, since it cannot reach their disks. The refusal says to empty them, and the counts still show all but the last seconds if any later node survives.

  No rule tells the two histories apart. In the first, three trustees go off and the voters are destroyed. In the second, one is drained in between, and the voters confirm a change. The three disks are the same in both, byte for byte, and they are all that `recover` can read. A rollback to the moment of going off gives the same bytes again. So `recover` would have to doubt every recovery without a log, or the voters never go on without lost trustees. The table above has both.
