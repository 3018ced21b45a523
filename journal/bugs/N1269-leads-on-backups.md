# N1269. Smaller holes in backups

Found by reading the code. None was seen to happen. `node/backup/backup.test.cc` tests all but the two that would need a power cut or NFS.

| hole | fix |
|---|---|
| Finished jobs were put back without the restore's turn. | Every transaction of a restore requires it. |
| A failed backup left its captures, so each try had less room. | A backup first removes the files that neither the head nor the ledger names. |
| Two jobs of one backup had one key, and blocked its second restore. | A holder of the key that is in the backup is no conflict. |
| Folders that were made above the backup were not synced. | They are. |
| NFS may remember a name as absent. | The folder is opened again before a file is called missing. This was not tried on NFS. |
| Two clusters could write to one folder at once, and delete each other's files. | A backup commits only if the head is unchanged, and all its files are there. That left [N1402](N1402-two-clusters-damaged-a-backup.md). |
| A backup could read a ledger that was being put back from the archive. | It commits only if nothing was put back meanwhile. |

## Two leads on options that needed no change

- **`--max-flops` turns instant jobs off.** It is meant to make a small job last, and [its description](../../docs/command-line.md) says so. `--instant-flops` turns them on again.
- **`harrow node --secret-file` serves plain HTTP.** Such a node has no certificates, and is refused on any address but loopback. [The guide](../../docs/security.md) lists it as a way to ask for that, and released configurations rely on it.

## Faults that were tried, and did no harm

Each once, on seven nodes with up to 100 results. The node in charge of a second backup was killed while it copied, and the folder still passed a restore's checks. It was paused there, and woke after another node had made the backup. The node in charge of a restore was paused once it had added the jobs, and woke after another had ended it. Every result was then right.
