# A cluster with 20,000 old jobs

**The problem.** Listing the running jobs took 11 to 18 s, and a repeated backup 35 to 43 s, where Slurm kills after 30. Both read about a dozen keys for each job, at some 90 µs of etcd's time for each key.

**Listing.** A filter for `queued`, `running` or `paused` now pages through the queue's keys, which only unfinished jobs have. On nine nodes of a busy host, that went from 10.5 s to 0.08 s.

**Backups.** An ended job changes in only three keys. So a repeated backup reads just those, and takes each job from the folder whose three are the same (`backup/ended_jobs.h`).

| a repeated backup, on a busy host | seconds | etcd's processor seconds |
|---|---|---|
| As before | 22 | 32 |
| Scan the three kinds of key, in pages of 128 | 25, 26 and 32 | 34 to 114 |
| Read the three keys of each job, and list 512 jobs at a time in place of 64. **Kept.** | 7.0 to 7.5 | 11 to 13 |

The wrong guess was that a scan is cheaper than reading keys one by one. For each page etcd 3.4 counts all the keys that follow it, so a scan is quadratic: 157 pages took 6 s. The two changes of the last row were not timed apart.

| option | why not |
|---|---|
| Ask the ledger for what is newer than the last backup's revision | A ledger that has gone back, or another cluster's, uses the same revisions for other things. Comparing the entries needs no such premise. |
| Trust the files that the folder has | A last backup would then confirm a damaged result. Each is still read and checked. |

So the time still grows with the old jobs, and the aim that it depend only on what changed is missed. A page with a last key would make every listing linear, and was not built.
