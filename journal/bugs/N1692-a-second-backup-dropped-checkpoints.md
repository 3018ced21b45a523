# N1692. A second backup dropped checkpoints that only the folder had

An independent test of upgrades saw a backup with no checkpoint replace one that had two. The cause below was found by reading the code. Tries on real processes did not repeat it: their ranges ended together, or they ran out of time.

**Cause.** A backup kept either the folder's item of a job or the cluster's, and the one with more sums won. So one finished range let all the folder's checkpoints go, though those of the other ranges were out of reach. The warning said only that they were left out.
The upgrade had no part in it: 29 backups during a roll from 92f3e52a, by old nodes and new, each had every gang's checkpoint. A backup also has none, rightly, once their ranges have become sums.

Reading that code gave two more cases:

- Two checkpoints of one range were added up, and so outweighed a fresh one beyond both.
- Any refusal counted as damage, also that of a file which the nodes may not read, or which everyone may change. The folder's item then went, even if it was a result's last copy.

**Fix.** `carry_over` also takes each checkpoint that the new item has not passed, if the plan and the runs agree. Only a range's furthest checkpoint counts. A refusal that is not for damage fails the backup.

Sums are not mixed, since which further runs a job takes depends on them. The item with more of them stands.

**Tests.** `Carrying.*`.

**Cost.** A checkpoint that is carried over is read through.
