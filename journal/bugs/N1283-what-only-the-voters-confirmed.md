# N1283. `recover` could not tell what the voters confirmed while all other nodes were away

Found by an independent test of [D4](D4-archive-left-its-disks.md)'s fix.

The three nodes of eight that do not vote, the *outsiders*, were killed. Ten jobs and a revocation were confirmed, with all copies on voters. Then all five voters were destroyed, and the three returned. `harrow recover` exited with 0, without those changes. Another test got the same from a former voter's old log, while all holders were off.

**Cause.** Five live nodes are a cluster of five, whose archive is on the voters. The survivors' disks are just as they would be had the voters been destroyed when they went away. So in each such history either the voters must refuse, or the recovery must doubt, and both have to know beforehand which.

**Fix.** They agree on it while they are still in touch.

- While the failure model allows for no loss of all outsiders at once, the ledger has a pledge. A file with no copy on an outsider is then not named, so its change gets 503.
- When the outsiders become fewer, the archivist has them note a release on their disks, and only then ends the pledge. A drain waits for that. So nodes may still fail two at a time, down to five.
- The pledge also lapses when an outsider gets a vote, since a recovery then misses that outsider.
- Unless three logs or all but two disks are there, `recover` exits with 0 only if it hears every outsider of the roster with its disk, they are three, and none has such a note. Each must also have put back what it holds.

| attempt | why it failed |
|---|---|
| Never confirm without a copy off the voters. | One host's full disk then stopped the cluster. The loss of a host, or of three nodes one after another, must be survived. |
| Have `recover` alone detect it. | No rule can, as above. Failing every recovery that has no log would make the exit code say nothing. |
| Fail if every survivor has restarted. | That fails each whole recovery after a power loss, and still misses survivors that were only cut off. |
| Let any outsider release the voters. | An independent test started a new node for a few seconds. The three that returned had never heard of it. Now it takes one that had joined when the pledge was last given, or the operator's drain of them all. |
| Take three disks without a note for proof of a pledge. | The same test brought back a replaced node of a cluster of seven. Nodes now also note that their cluster is too small for one. |
| Give the pledge by the list of live nodes alone. | Crashed voters that were quickly replaced stay on it until their leases end. Five voters could so pledge themselves to dead nodes. A node whose port refuses does not count. |
| Refuse while three known nodes are absent. | On paper: a cluster of five that has had three nodes replaced would stop for good. |

**Tests.** The two that begin `test_voters_` and end with a recovery, in `tests/test_archive.py`; `Archive.TheVoters…`, `Archive.APledgeLapses…` and `Testimony.*`.

**Cost.** Five voters that lose three or more spread outsiders at once take no change until some node joins, or those are drained. A recovery after the loss of three voters' disks exits with 1 in every cluster of under eight nodes, and wherever one more node is off, though mostly nothing is lost.
The archivist reads up to 64 nodes' records each second, and a drain to seven nodes takes up to a second longer.

**What is left.** Nodes that first join while all outsiders are away are unknown to those. If they are destroyed with the voters, and the old outsiders return with their disks, `recover` exits with 0 without the changes of that time. So it does if drained nodes return in that way.
No survivor's disk differs then, so the only cure is to confirm nothing until an old outsider returns, which may be never. `Archive.ButAChangeIsConfirmedWithANewNode…` expects this failure.

There is no pledge until the format has risen to 8. A roster names 16 nodes, so in a larger cluster the loss of three others, besides the voters, shows only in the counts, which are a few seconds old.
