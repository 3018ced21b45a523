# A cluster with 20,000 old jobs

**The problem.** Listing the running jobs took 11 to 18 s, and a repeated backup 35 to 43 s, where Slurm kills after 30. Both read about a dozen keys for each job, at some 90 µs of etcd's time for each key.

**Listing.** A filter for `queued`, `running` or `paused` now pages through the queue's keys, which only unfinished jobs have. On nine nodes of a busy host, that went from 10.5 s to 0.08 s.

**Backups.** An ended job changes in only three kinds of entry. So a repeated backup scans those, and takes each job whose entries are the same from the folder (`backup/ended_jobs.h`).

| option | why not |
|---|---|
| Ask the ledger for what is newer than the last backup's revision | A ledger that has gone back, or another cluster's, uses the same revisions for other things. Comparing the entries needs no such premise. |
| Trust the files that the folder has | A last backup would then confirm a damaged result. Each is still read and checked. |

So the time still grows with the old jobs, though more slowly.
