# Have earlier faults come back in format 9?

None was seen to. This was checked independently of the code, with the reproducers of earlier faults, with data that format 8 stored, and by reading the tests that had changed.

All ran on ten cores of a shared host of 32, whose load was 120 to 340. Up to 11 scripts ran at once. So the times here say little about Harrow's speed.

## The reproducers

Each exits with 1 while its fault is there. The letters are those of [the bugs](../README.md).

| faults | at `080f0045` | at `e5e59f86` |
|---|---|---|
| Lost data and work (L, D) | 33 of 33 pass | 33 of 33 |
| Wrong answers (A, W) | 50 of 50 | 50 of 50 |
| The ledger's voters (V) | 15 of 15 | 15 of 15 |
| Crashes, hangs, security and refusals (H, C, G, B, R) | 51 of 51 | not run |
| Jobs that stand still, or go unsaved (S) | 18 of 21 | not run |

| what failed | what it is |
|---|---|
| [S12](../bugs/S12-made-way-and-waits.md) | It has never passed. Where two begun jobs cannot both fit, one must wait. |
| [S10c](../bugs/S10c-long-operation.md): 25 s unsaved, where 16 are allowed | Its open case, five nodes on one busy core. Side by side, with a core for each cluster, `080f0045` went 20 s unsaved and `a5aaf695` 21 s. It was not run on an idle host. |
| [S10b](../bugs/S10b-one-full-disk.md): 60 s unsaved | [Z80](../bugs/Z80-full-disk-within-a-long-operation.md), which format 8 has too. The load had made one step last minutes. |

The pass of [W17](../bugs/W17-unchecked-read.md) is empty: its job is now an instant one, so it met no misread. With `HARROW_INSTANT_FLOPS=0` it met five at each commit, and none changed the answer. The last lines of nearly all first runs were read for such passes. The scripts themselves mostly were not.

## The cases of clusters, failures and Slurm

These ran at `080f0045`. Those marked * ran at `e5e59f86`, or across the change to it. The cases of clusters print figures, and have no verdict.

| case | first run | further run |
|---|---|---|
| The three of Slurm | Pass | |
| [Y1](../bugs/Y1-a-surviving-gang-never-saved.md), the surviving gang | Passes: saved again after 14 s | |
| [Y2](../bugs/Y2-a-wish-was-a-floor.md), the job that fits | Passes: resumed after 15 s | |
| A job that needs nearly all nodes loses three | **Fails.** It began again on six nodes, as [may happen](../decisions/following-the-cluster.md), and was at 68% when the script gave up. The answer was right to 8e-15. | With fewer scripts beside it, it passes: done 31 s after its pause was seen. |
| A cluster grows from 8 nodes to 28 | **Fails.** The job took all 28, but made 0.3 steps a second, against 1.8 for a fresh plan two minutes later. | With fewer scripts beside it, it passes: 6.4 against 6.4. That the load caused the first figure is inferred. |
| A rack of 4 in 20 is lost | The script names no racks. The job went back from step 506 to 0, and none of 300 results was lost. | With `--rack` it went on from its checkpoint after 5 s. |
| A rack of 4 in 12 is lost | The script names no racks. 2 of 120 results had all copies there. | With `--rack` none was lost. |
| The rack with all voters is lost | 20 of 20 results after `recover` | |
| Old folders at new addresses | After `recover` the job went on from its checkpoint, and was right. | |
| A stream of preemptions | No scene: the job ended in the second of four phases. | * With 400 rows for 130, the phases kept 105%, 48% and 64% of the pace, and no gang resumed from a failure. The last phase made only 9 preemptions in 40 s. |
| Short jobs in a full cluster | The script cannot print a prediction of `null`, which format 8 allowed too. | Mended, it shows five waits of 0.1 s at most. |
| A full queue | Timed out by a mistake in the run: a variable meant for the time limit also set the script's duration. | A copy that counts the jobs showed them ending. * Unchanged, it ends: a seventh user's job is done in 1 s. |
| Preemptions beside many results | Timed out by the same mistake | None of 1,446 results was lost. |
| 5,000 small jobs | None missing or wrong, at 31 a second | |
| An input of 0.8 GiB | Done after 57 s, with 7.1 times its size on disk | |
| A crowd that polls | A bystander's status took 0.52 s at the 99th percentile. | |
| One member stopped 80% of the time | 1.4 to 3.4 times as slow | |
| A gang that breaks with no fault | Not run at its 1,040 nodes, which need 32 cores. | * On 136 nodes a gang of 128 did not break, and was right. |

## Stored data

`tests/test_upgrade.py` and `tests/test_older_work.py` pass at both commits, with none skipped. They open clusters of formats 6, 7 and 8, and backups of formats 7 and 8. No backup of format 6 is recorded.

Besides, `a5aaf695` made four clusters of seven nodes with TLS, and a backup of each. Each had five results, a cancelled and a deleted job, three tokens of which one was revoked, and two quotas. Format 9 opened each folder, and restored each backup into six or eight other nodes.

| unfinished jobs | opened by | went on from |
|---|---|---|
| Four on gangs of one, with slices or environments among them | `080f0045` | Their checkpoints |
| One on seven nodes, just into its check, and two queued | `080f0045` | The backup: the start of the check, which had no checkpoint yet. `a5aaf695` does the same with it. |
| One on seven nodes, and two queued | `080f0045` | Step 169, its checkpoint |
| One on seven nodes, well into its check, and two queued | `e5e59f86` | Step 62 of the check, its checkpoint. It took no further run. |

In all eight openings the list of jobs was the same, stored results had the same bits, and every answer was within 1e-14 of numpy's. Tokens, the revocation, quotas and an idempotency key held.

## Are the changed tests as strict as at `a5aaf695`?

| change | judgement |
|---|---|
| `pauses_give_their_figures` accepts the pause for a wide plan (`8ed63550`) | Yes. It excuses one exact sentence, which format 8 never gave. Made-up records showed that such a pause is still a breach if nodes are short, if the sentence goes on without a figure, if it lasts 70 s, if the job holds a gang or has steps left, or if it is called `running`. |
| `accepted_jobs_are_on_three_disks` (`aec60dfe`) | Yes. It asked for two files, and now asks for three, or for two during a roll. It counts files, and does not ask that the third be the upload. |
| The simulator's check of epochs (`fe6c3e5d`) | Yes, by reading. It excuses only a write that clears a need, ends the epoch and keeps the last coordinator's number. Format 8 had no needs. |
| `test_memory_bound.py` (`5c7db7ff`, `fb1866a0`) | A fair replacement, by reading. It no longer limits how many nodes of smaller gangs exceed the full gang's bound, since a late node may rightly run the check alone. Each is now held to its own gang's bound, which is new. The node itself reports that bound, and the smallest gang's still caps it. |
| A longer wait for voters after a recovery (`c97b4c7e`) | **No:** four minutes for one. It was taken back in `9c7a306c`. |
| The ledger's other tests | They add cases. The one that was removed with `Lineage` has a successor, `Collecting.NothingGoesOnTheWordOfALedgerThatIsGrowing`. |
| `commands_succeed` (`3ee108fe`) | Looser on purpose: `recover` may exit with 1 on eight nodes or more too, since [it no longer claims to have found everything](../../docs/archive.md#after-a-salvage). The rule does not itself ask that three logs were lost. |
