# N1403. Smaller holes in recoveries

Found by reading the code. The first two were then shown by their tests.

| hole | fix | test |
|---|---|---|
| The counts left out revocations and quotas, so `recover` did not miss them. | Revocations are counted, and the quotas' versions added up. That reads every token's record at each count. | `Archive.TheCountsShowALostRevocationAndALostQuota` |
| A restore's turn could outlast a recovery from a log that lacked some of its jobs. The restore then reported success. | A backup, a restore and `reopen` pass `check_answer`, like other requests. | `Backups.ARestoreThatARecoveryHasOvertakenIsNotConfirmed` |
| A node could answer `recover`, but register only after the 10 s of quiet. The command exited with 0 while its jobs still got 404. | It waits up to a minute for such a node, and otherwise counts it as gone. | The rule, in `Testimony.*`. The wait has none. |
| `test_the_results_of_jobs_that_a_recovery_forgets_stay_on_their_disks` required exit code 0 of a recovery that forgets a job. It passed only while the nodes were killed before they had counted that job. | It waits for the ledger to be recovered, whatever the code. | |

## Leads that needed no change

- **The ledger does not wait for a late holder.** All three holders of a change must be late, besides the loss of the voters. Waiting for a node that answers but never registers would keep all clients out for good.
- **`/metrics` does not pass `check_answer`.** It has no upload and no wait, so its token is checked when it is served. It tells of no job or user.
- **Repair does not update the holders that a snapshot names.** After a recovery each node reports the copies that the ledger misses, as `Archive.ARestoredResultIsFoundWhereverRepairHasMovedIt` shows. Nodes now do so also when nothing was put back.
