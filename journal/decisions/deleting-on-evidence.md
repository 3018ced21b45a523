# Deleting on evidence

## The problem

Independent tests lost confirmed data in seven ways that had one cause: something was deleted, or called saved, on an assumption.
A leaving node assumed that the cluster was stopping ([D3](../bugs/D3-notice-to-three-of-seven.md)). The archive and the coordinator assumed that a newer copy was as safe as the older ([D4](../bugs/D4-archive-left-its-disks.md), [D10](../bugs/D10-good-checkpoint-deleted-for-a-lost-one.md)).
The collector assumed that an unknown job had been refused ([N1280](../bugs/N1280-inputs-erased-after-a-rollback.md)). The Slurm script assumed that a backup was made and was complete, and `down` that a value had been printed.

**The rule: delete, or call something saved, only on evidence that enough other copies exist now.** A user's own request to delete is the one other ground.

| option | why not, or why |
|---|---|
| Keep old copies for longer. | Any delay can be outlasted: the save in D10 took a minute, and the disks in D4 stayed full. It also takes the room that the next checkpoint needs. |
| Trust the ledger's record of the holders. | It says who had a copy once, and nothing of where they stand. That was D4. |
| Confirm nothing unless its placement is perfect. | One failed node would stop a cluster of eight. |
| **Ask the holders, and keep the older copy until they answer well.** | Chosen. It costs a call to each holder, and a failure costs only room. |

The lists below were made by searching the sources for every call that removes a file, a folder or a range of keys. A row in bold has been mended.

## What a node deletes

| what | where | evidence |
|---|---|---|
| **An archive file that is superseded** | `node/archive/holdings.cc` | It can never be named again, and holds nothing that the ledger lacks. Three holders have just checked each volume that replaces it, and lie as safely. |
| **A surplus copy of an archive file** | the same | The named holders have just checked theirs, and lie as safely. No repair has counted on it for ten minutes. |
| The record of a single archive file | `node/archive/writer.cc` | A volume with that snapshot has just been synced on three disks, and named. The copies stay until the first row lets them go. |
| **A checkpoint that has a successor** | `schedule/coordinator/reports.cc` | All holders of the successor have synced their shards within the last second, or have just listed them. Its shards go after that is committed, and when no gang or backup reads it. |
| A checkpoint whose range is done | `schedule/coordinator/job_book.cc` | The same transaction names the range's sum, which is in the ledger or synced on three disks. |
| A checkpoint that cannot be restored | `schedule/coordinator/recovery.cc` | In three attempts, too many holders said that they lack their shards, or its content was damaged. Silence only sets it aside. |
| Earlier checkpoints, for room | `SavedWork::make_room_for` | A later one stays, the running gang has passed both, and a save has failed for lack of room. The later one may lack shards: this is the loss of work that [full disks](../../docs/failure-model.md#when-a-job-loses-more-than-the-work-since-a-checkpoint) are allowed. |
| Shards that no manifest names | `node/care/collector.cc` | Their gang is over, nobody reads them, and the ledger is this disk's history. |
| Shards of a wider code | `node/care/checkpoint_care.cc` | The narrower code has been synced and committed. |
| A holder's place in a record | `node/care/repair/mover.cc` | Another node has just checked and synced its copy. |
| The inputs and sums of a job that has ended | `node/care/collector.cc` | Its end is archived. |
| **The files of a job that the ledger does not know** | the same, and `known_results.cc` | Nobody is accepting it, no recovery has forgotten it, and this disk has no note that it was accepted or had a result. Both notes are synced before a client is told. |
| A surplus or damaged copy of a result | the same | Three named holders have just checked theirs. |
| A damaged copy, for the room of a good one | `store/blob_store.cc` | Another node has just checked its copy. |
| A deleted job's files | `node/care/collector.cc` | Its owner's request is in the ledger. They go before that is archived, since a full disk needs their room for it. |
| Sums and checkpoints of a first plan | `falling_back` | They gave a doubtful answer. The second plan's inputs are stored and repaired like the first's. |
| A voter's log | `ledger/voters/local_member.cc` | A quorum confirms that this ledger had its member, and has it no longer. A recovery only sets logs aside. |
| Scratch files, uploads, cached plans, logs | `store/disk.cc` and others | None is needed: nothing in them was confirmed. |

## What a node calls saved

| what | evidence |
|---|---|
| A write of the ledger | It is on three disks, which takes four voters. |
| A file or a sum | Three nodes have checked and synced it. |
| **A job, token, quota, result, cancellation or deletion** | Its archive file is synced on three nodes that are not being drained. A voter stands in only for a node that the cluster lacks, or for two that have failed, or one host or rack. Voters hold all three only while they are not pledged. |
| **A checkpoint** | Its holders have answered within the last second, or are asked again. One that they cannot supply is given up. |
| "Safe to stop" | The ledger names the node for no work, vote, shard or copy, and a fence keeps repairs from adding one. |
| **Exit code 0 after SIGTERM** | The same, but that a vote with no possible successor may lapse if a quorum stays. Or every node is leaving, and no job has nodes. |
| **Exit code 0 of `recover`** | Every live node has been heard, and the ledger has as much as any of them had counted. Every job's files have a live holder ([N1401](../bugs/N1401-recover-was-silent-about-lost-files.md)). Three logs are there, or the nodes' testimony shows that each change is on a disk that was heard ([N1283](../bugs/N1283-what-only-the-voters-confirmed.md)). |

## Commands and Python

| what | evidence |
|---|---|
| **`harrow down` removes a cluster** | Its archive shows no unfinished job, and each result is noted as delivered. It has as many jobs as the nodes have counted, and fewer than three nodes lie outside the folder. Or the user says `--discard`. |
| `harrow up` removes a cluster that has failed to start | This command has made its folder, and has told nobody of it. A kept cluster is only stopped. |
| `LocalCluster` removes its cluster | Its owner has closed it or ended, as documented. The folder still holds that very cluster. |
| `harrow run` and the library remove their scratch folders | They hold nothing but intermediates. |

## Backups and Slurm

| place | deletes or confirms | evidence |
|---|---|---|
| `harrow.sbatch`, `stop_node` | A node's folder | The note `disposable`. It is written when `backup --close` has exited with 0, or if the cluster began empty and was never opened to clients: every start of a node has `--closed` ([N1400](../bugs/N1400-a-notice-opened-a-cluster-before-its-restore.md)). |
| `take_down` | The certificates | `kept-data` lists no folder, and the job is not requeued. A backup needs none. |
| `release_data` | Lines of `kept-data` | As for `disposable`. Those of earlier allocations stay. |
| **The file `ended`** | Ends a requeued job without starting its nodes | There is no `unsaved` ([N1690](../bugs/N1690-an-ended-command-skipped-its-backup.md)). |
| `mark_as_unsaved` | The mark `.outdated-by`, if another job has replaced the backup | The mark names this job, which has not served since its last backup. |
| **`try_backup`** | The marks `unsaved` and `.outdated-by`, after which an allocation may start from the backup | `backup --close` has exited with 0. One that lacks a file is not enough ([N1270](../bugs/N1270-went-on-from-a-partial-backup.md)). |
| **`take_over`** | Makes a backup in the script's place | `unsaved` shows that the cluster has served, and so was restored ([N1271](../bugs/N1271-an-empty-cluster-was-backed-up.md)). |
| **`require_all_that_was_confirmed`** | Lets an allocation serve | It has the folders that `unsaved` lists. Or there is no such mark, of this job or another, and the backup that was made is there. Only the operator gives data up ([N1272](../bugs/N1272-an-older-backup-after-a-kill.md)). |
| `start_cluster`, `revive_ledger` | Go on after `recover` | At most two folders, or those of one host in three, are missing, and it reports no doubt. |
| **`backup::Writer::write`** | Confirms a backup | Every file and the head are synced, as are the folders made for it. Nothing was put back from the archive meanwhile. Each job that it lacks something of is named, as is what the last recovery counted as missing ([N1696](../bugs/N1696-a-last-backup-ignored-missing-jobs.md)). With `--close`, the turn and the closure have stood since before the first read. |
| `Writer::commit` | Replaces the head, and deletes the files that it does not name | A fresh listing has every file of the new head. The old head is the one that was compared with the cluster, and whatever it had more of is carried over. The turn stands, and so does the claim on the folder. |
| **`carry_over`** | Lets an item or a checkpoint of the folder go | The new item has come as far, or a read has shown damage. Checkpoints also go with their plan ([N1692](../bugs/N1692-a-second-backup-dropped-checkpoints.md)). |
| `Writer::discard_leftovers`, `Claim` | The files of failed tries | No head names them, and the turn and the claim stand. Of a damaged backup only drafts go. |
| `SavedWork::answer` | Confirms a save to a backup | The ledger has a checkpoint at or beyond the step that each gang had when it was asked, and no save has failed. |
| **`Adder::try_to_add`, `replace_lost_blobs`** | Confirms a restored job or file | Every holder of its inputs or result is live in the incarnation that took them, and none is draining, which the transaction checks. A file of its work may have lost one holder. The answer waits for the archive, also of what an earlier try has added ([N1694](../bugs/N1694-the-second-try-of-a-restore.md)). |
| `Adder::drop_staged_work` | Staged sums and checkpoints | Their job does not exist, and the turn stands. The backup has them. |
| `remove_strangers` | Registrations in a new ledger | It has no roster, so it has confirmed nothing. |
