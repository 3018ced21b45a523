# Backup and restore

## The problem

At Slurm's time limit the script deleted everything. With the nodes' folders kept, the old ids and `recover --accept-the-risk`, a job did go on, but only on as many nodes, and only if their disks outlived the allocation.

## The design

A backup is [the archive's](archive.md) snapshots, and the files that they name. The archive's rule, that a job or a token only moves forward, already says what a restore may add.
One node reads and writes the records. All nodes stream the files, one each at a time, through 256 KiB.

| question | chosen | not chosen, and why. None of these was built. |
|---|---|---|
| What is copied | Each blob and capture once, whole. | The nodes' folders, or etcd's snapshot: three copies and parity, bound to names, and a restore would replace and not add. |
| Who is in charge | The node that got the request. The command asks another if it dies, which finds the blobs already there. | The command itself, step by step: it needs a wide internal API, and the folder on its own host. |
| Consistency | By job. Its checkpoints are read, then its sums, and last its record, which must still name the same plan. Any sums and checkpoints of one plan go together. | One revision for all. etcd keeps a revision for a minute, and a backup may take ten. |
| A checkpoint that is superseded while it is copied | Its coordinator keeps the shards while the backup renews a request. | Pausing the job, which costs its nodes for the whole copy. Trying again, which never ends if saves come faster than the copy. |
| Tokens under another secret | Nodes keep the digests of restored tokens. A hello still works, since HMAC replaces a long key by its SHA-256. | Carrying the old secret, which would make every backup an administrator's key. |
| A writer that was paused, and wakes | Its draft of the head has been removed by its successor, so its rename fails. | `flock`, which a paused process holds for ever, and which Lustre may lack. |
| Larger or smaller nodes | The job's shape is found again from its stored plan. | Planning again, which would void its checkpoints. |

## Figures

Eight nodes of 64 MiB on three cores, at a load of 400 to 550, so these are upper bounds. All answers were right after the restore, which went into six nodes from a copy that had been through `tar`, was read-only, and was reached by a link.

| | seconds | most memory of a node |
|---|---|---|
| backup of 600 finished jobs, 150 with a file | 3.0 | 9 MiB |
| with three more results of 128 MiB | 9.1 | 10 MiB |
| the same again, which only reads the files through | 2.5 | 10 MiB |
| restore of those 386 MiB | 14.4 | 6 MiB |

In the soak, with a node killed and the cores shared with two other clusters, two backups of 114 and 184 MiB took 53 and 81 s. Single saves took up to 13 s there.

## Wrong guesses

- **That comparing stages made it safe to replace a backup.** Checked independently of the code, two losses were found. A folder had a job's result, and the cluster had that job as cancelled. Or the folder had its inputs, and the cluster had lost its result.
  The second backup deleted the files in both cases. Now the folder keeps whichever has more of a job, unless it was deleted.
- **That two minutes for gangs to save would always be there.** On a real Slurm, one gang that could not save held the backup until the limit struck. The script now gives saving a third of the time that is left.
- **That `--signal B:USR1@600` suffices.** An allocation of ten minutes or less gets it at once, and would requeue itself without working. It computes for two thirds of its time first.

## Not tried

NFS, Lustre and a stall of either; real hosts; checkpoints beyond a few hundred MiB.
