# D4. The archive moved onto the voters, and `recover` forgot every job

Found by an independent test of the archive. Once the other nodes' disks were full, 29 of 29 jobs were unknown after `harrow recover`, which exited with 0. Replacing disks one at a time lost jobs too.

| cause | fix |
|---|---|
| A volume of over 16 KiB kept to the disks' budgets, and so went to three voters. | It is sent again, beyond the budgets. It replaces single files that ignored them already. |
| The writer took any three holders. | Voters stand in for at most two nodes that fail, or one host's or rack's. Otherwise the change is not confirmed. The first version counted only nodes, and an independent test stopped a cluster by filling one host's disk. |
| A node deleted an older file, or a surplus copy, on the ledger's marks alone. | The holders of its successor must confirm their copies, and lie as safely (`node/archive/successors.h`). |
| Repair kept only one copy off the voters, as for any file. | `crowding_in_archive` counts each copy on a voter as misplaced. A volume that repair cannot move is written again. |
| A recovery could not know what it had not found. | Every node keeps the archive's counts (`ledger/archive/counts.h`). `recover` exits with 1 if the ledger has less, or if no log is left and three possible holders are silent. |

Gaps between the volumes' ranges would show a loss too, but not that of all volumes, or of a single file. Refusing a badly placed volume, with no other change, would let single files pile up on the full disks.

The counts are a few seconds old, or 30 s with 1,000 nodes. The voters' pledge covers the changes of that time. [N1283](N1283-what-only-the-voters-confirmed.md) and [N1401](N1401-recover-was-silent-about-lost-files.md) were two more losses that it did not show.

**Tests.** `test_the_archive_keeps_to_full_disks_off_the_voters_and_recover_fails_if_it_is_gone` in `tests/test_archive.py`, `Moves.TheArchiveKeepsOffTheVoters…`, and those in `archivist.test.cc`, from `AFormerVolumeStays…` on.

**Cost.** A full node exceeds its budget by its share of the archive. If all nodes that do not vote share a rack, so do the archive's copies; the ledger is then the other home.
Each node glances at the ledger once more in each review, and syncs a small file when the counts have changed.
