# A recovery salvages, and claims no more than three logs show

**Problem.** With fewer than three voters' logs, `harrow recover` tried to prove that it had found everything: from notes of the pledge on the trustees' disks, each node's testimony, and counts of the archive's changes.
That was a second quorum protocol beside etcd, and each mend met a new history in which the command exited with 0 without confirmed changes ([N1283](../bugs/N1283-what-only-the-voters-confirmed.md), [N1888](../bugs/N1888-a-second-recovery-believes-old-notes.md), [N1821](../bugs/N1821-later-changes-hid-missing-ones.md)).
N1283 shows two histories that leave the same bytes on every surviving disk, so no further mend could end it.

**Decision.** The archive stays, and the notes, the testimony and the counts go. The exit code is 0 only if the survivor's log could have won an election among three logs that were read, and every job's files have a holder. Otherwise the ledger is marked until the operator clears the mark.

**Cost.** Every loss of three voters ends with exit code 1 and needs one more command, even if all came back. The message no longer says how many jobs are missing. A node of format 8 does not see the mark.

| question | options | chosen, and why |
|---|---|---|
| May the voters confirm alone? | A first trial deleted the whole pledge, 1,126 lines less in all. They then confirmed alone while all other nodes were off. | The pledge stays as one record in the ledger. Changes are as safe as before. |
| Can that rule be stateless? | On paper: take the number of copies from all known nodes. A cluster of eight that loses its three other nodes a week apart would stop. | The list changes while enough listed nodes answer a roll call. The list of live nodes is not enough, since three nodes that crash at once leave it in turn. |
| A new key for it? | On paper: nodes of format 8 would heed a record that nobody tends, and their drains would wait for it. | The same record, and `note-pledge` is answered with yes. |
| Who writes the mark? | The trial had the command write it at the end, so a command that was killed left none. Marking always and clearing afterwards would leave a false mark instead. | The survivor, in the transaction that begins the restoration. The command writes it too, for a survivor of format 8. |
| Which logs count? | The trial judged by the first survey and the roster alone. | The frozen reports. A log counts if it is no copy, is not ahead of the survivor's, and is a voter's both in the newest roster and in the survivor's log. |
| How are the nodes found? | The notes were also an address book. Without them the trial got 4 of 20 tokens back on a cluster seconds old. | The archivist tells all nodes when the roster's contacts change, the command follows every roster that it sees, and `--hosts` takes a list. 20 of 20 come back on 18 nodes with 7 destroyed. |
| What orders new jobs after missed ones? | The counts had the highest id. Without it, a name could come to mean an older job that is put back later. | Ids begin at 2,048 times the era, which counts seconds. |
| What shows that the ledger has gone back? | The counts did. | Its revision, at each review. |
| What tells `harrow down` that archive files are missing? | The counts did. The trial dropped the check. | The jobs' keys in the voters' databases. |

**A wrong guess.** A test expected one address to lead the command to all 11 live nodes of 18. The roster's contacts are every second node there, and the rest find the new ledger through those.
